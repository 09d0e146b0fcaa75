# A listing with a slow holder delayed all writers for more than 250 ms

Status: fixed

- **Found by** a tester model, who noted that the [fix for busy listings](busy-listing-never-completes.md) broke this bound.
- **Cause.** A snapshot of a busy directory needs the barriers of all holders to overlap. If one holder answered more than 250 ms late, the home extended all barriers, up to 2 s.
- **Fix.** The home measures each holder. Those that took over 83 ms begin first, with the extended barrier. The others begin once those have answered, and keep 250 ms.
  A fixed duration for all would never complete such a listing.
- **Tests.** `SlowClusterTest.SlowHolderExtendsNoBarrierOfAnotherHolder`. `test_listing_write_delay.py` passes too, but did not show the bug in three runs of the former code.
- **Cost.** With a slow holder, a shared snapshot takes one more round trip to the other holders.
- **Limit.** A slow holder still delays its own writers for up to 2 s. If the directory's home is slow, all holders count as slow.
