# The checks took latched flags for counters

Found in a sweep of `fuzz --ordinary --practices --devices dnp3`. Both are errors of a check, and the product is unchanged.

**A wait between two merged trips counted as stranded** (seeds 55000060, 55000109, 55000117, 55000172 and 55000180, of the first 200). A recloser trips, and the breaker above it for a second fault a few tens of milliseconds later.
Each flag between them rises once. The second fault may lie in any segment between the two, where it is shown, so promise 1 forbids each close. The auditor knew which one it was from a second passage that no such device reports.
It now derives that history, of kind `merged_flag`, for switches with `latched_flags` and trips within `sense_ms`, and `fuzz` confirms it on the plant. No check of a move has changed.
`TestMergedFlagIsUndecidableOnlyBetweenTwoOverlappingTrips` shows that the same wait fails with indicators that count, or trips further apart, and that the plant refutes a fault off that path.

**A trip that nothing had reported counted as excluded by the estimate** (79000027 of `--devices dnp3`, and 79000033). The check lets the estimate lag until the outage is logged, and compared counts of outages for that.
An earlier collapse had added one to the device's count, so the new outage passed for logged 4 and 19 ms after its trip. A record that ends in a supply no longer counts as holding the present outage.
