# One full disk fails uploads while two voters are down

Status: fixed

**Found by** a tester model.

**Symptom.** Of six servers in three racks, one rack is down and another server is full. Three of 40 writes wait for the client's timeout, and then fail. With five servers, all 40 do.

**Cause.** Voters that are down [stay voters](../passive-voters.md), so an upload needed copies on all three others.

**Fix.** Two copies suffice once two voters are excluded and a third has refused the blob for lack of space. The commit still needs that third voter, whose `AppendGate`
would wait for the blob for ever, and block deletions too. So beside two passive voters, a full one defers the blobs of uncommitted entries as well. The leader proposes only blobs
that two voters store, and the full voter reports that it may lack blobs, as a metadata member does.

**Cost.** Such content has two copies until a voter returns or has space. Moves still need three.

**Not covered.** A third voter whose [blob disk has failed or hangs](failed-blob-disk-beside-two-excluded-blocks-uploads.md).

**Test.** `BlobCopiesTest.Full{Leader,Holder,MetadataMember}BesideTwoExcludedVotersFailsNoWrite`.
