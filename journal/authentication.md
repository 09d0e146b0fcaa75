# Authenticating servers with shared keys

**Problem.** Pre-shared keys make the handshake cheap, but a pre-shared key is symmetric. All workers hold the same
client key, so any of them could accept a connection and answer as a server.

| Option | Result |
|---|---|
| A key per client, derived from the server key | Needs an enrollment step per worker. Workers that share one configuration file are exposed as before |
| Server certificates, then the role key inside the session | Certificate parsing in every handshake, between servers too, and a second protocol for the role. Not built |
| Signature in a handshake extension | Saves a round trip, but no exporter value exists yet, and a signature over the two random values can be relayed. Not built |
| **Ed25519 signature over a TLS exporter value, after the handshake** | Chosen. One more round trip, one signature and one verification; none between servers, whose key authenticates both ends |

The role keys form an HMAC chain instead of being three random keys. A configuration then holds one secret, and a
server can produce the credentials of the lower roles.

## Handshakes on their own thread

A client's connection and first call cost 1.4-1.6 ms of CPU for both ends. Adding 40 servers makes every process open
new connections while the p99 is being measured, so the benchmark times one caller while another thread keeps 8
handshakes in progress (`rpc_benchmark "call beside"`, three alternating runs, 32-core AMD EPYC virtual machine).

| Handshake cryptography | Caller's p50 | Caller's p99 | Connect and first call, p50 |
|---|---|---|---|
| On the protocol thread | 366-684 us | 1,487-2,357 us | 1.4-1.5 ms |
| On a handshake thread (chosen) | 104-119 us | 295-420 us | 2.1-2.4 ms |

The cost is one more thread per process and 0.8 ms per new connection, in thread wakeups. The move also removed the
pacing that inline handshakes had provided: the listener would have accepted a burst at once and evicted its oldest
valid members. It now stops accepting at the limit and evicts only a handshake that is a second old.

**Wrong guess.** `SSL_VERIFY_PEER` on the shared `SSL_CTX` made every handshake end with an internal-error alert from
the acceptor. It is now set on initiators only, where it rejects a peer that presents a certificate instead of the key.
