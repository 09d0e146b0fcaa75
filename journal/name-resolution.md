# Name resolution

## Problem

The handshake timer of 5 s included `getaddrinfo`, and glibc asks the second name server after 5 s. With a silent first name
server, no connection to a host name was ever established. One thread resolved all names in turn, so 120 servers would have needed
10 minutes even without the timer.

## Options

| Option | Result |
|---|---|
| Start the timer after the lookup | Necessary, but every new connection still costs 5 s, and idle connections are closed. `hlfs status` gives a server 2 s and the map 5 s, so it would still fail |
| `getaddrinfo_a` | Not built: glibc runs 20 lookups at a time, which is 40 s for 160 names |
| A cache with a lifetime | Not built: `getaddrinfo` returns no lifetime, and a machine that is replaced under its old name must be found at once |
| A thread for each name, and the previous result after 100 ms or a failure | Chosen. A working resolver always decides, and a broken one costs one slow lookup per name and process |

An outdated address is harmless, because the handshake authenticates the cluster. `hlfs status` and the first request for the map
start their timeouts after the lookup (`Network::wait_for_resolution`). The threads are detached, so no exit waits for a name server.

## Clients that know only removed servers

A client asked its seed addresses and the servers of its map in one cycle. With one seed name and 120 silent servers, the name was
tried every two minutes. The two lists now alternate. While requests for the map fail, the client also rereads its configuration
file, and tries new addresses first. Another thread reads the file, because it could be below the mount that the loop serves.
