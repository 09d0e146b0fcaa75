# A listing with a slow holder delays writers for more than 250 ms

Status: open

A tester model noted that the [fix for busy listings](busy-listing-never-completes.md) breaks this bound.

**Cause.** A snapshot of a busy directory needs the barriers of all holders to overlap. If one holder answers more than 250 ms late, the
home extends the barriers to twice the duration of its previous attempt, up to 2 s.

**Fix.** None attempted. With a fixed duration, such a listing would never complete.

**Test.** `test_listing_write_delay.py`, an expected failure.
