# With three voters, a file's move can replace three copies with two

Status: fixed

A tester model removed one of four servers while another was full. Afterwards 12 of 120 files had two copies, until the full server got space. The status showed `BLOBS_MISSING`.

**Cause.** The uploads of a move need only a majority of the destination shard, like any write. The source then deletes its three copies, whose blobs are unreferenced.
The campaign's `DeletionChecker` follows blob ids, so it does not see this.

**Fix.** A destination with fewer than three voters that have space says so when it fetches a blob. The source refuses with `ENOSPC`, and the rebalance reports the blocked move.
It does not refuse if one of its own voters is full and is no voter of the destination, since only such moves give that server space.

The options ran on 42 simulated growths: 3 or 4 servers with 1 or 4 shards each, of which 1 to 4 were full, joined by 1 to 3.

| Option | Growths that finish |
|---|---|
| A majority suffices, as before | 42 |
| Each upload of a move needs three copies if a holder is full | 41. With two of three servers full, the new shard had one of them, and the other never got space |
| **The same, unless the move gives space to another full server** | 42 |

**Cost.** With three voters, files wait for a move to a shard with a full member, and `rebalance wait` waits with them.

**Remainder.** A moved file still has two copies for a while in that exception, if a member of the destination is down, or if it becomes full during the move. Five voters use a substitute.

**Test.** `FullHolderTest`, `FullAdopterTest.JoinOfOneServerRelievesTwoFullOnes`; `test_blob_copies.py::test_file_keeps_three_copies_while_a_holder_of_its_next_shard_is_full`.
