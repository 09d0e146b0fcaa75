# The early ETA of a short rebalance was up to 38% too long

Status: fixed

- **Found by** a developer model, when an unrelated change made `GrowthProgressTest.NewServersFillAtTheRateOfTheirLinks` fail.
  Its limit of 25% was exceeded with 3 of 12 seeds, and with 2 of 12 when that change was switched off.
- **Cause.** The mean rate included the start, in which the throttles are still opening.
- **Fix.** The weight of a sample grows during the first minutes. With 24 seeds, the ETA is now between 17% too short and 14% too long.
- **Test.** That test, unchanged.
- **Cost.** None.
