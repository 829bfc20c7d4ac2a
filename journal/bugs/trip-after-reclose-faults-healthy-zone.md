# A trip just after a fuse blows on a reclose leaves a healthy zone faulted (open)

- **Found by** `bench hurricane-peak --mode simulate --feeders 300 --seed 612005`.
- **Showed as** the first zone of a feeder that stayed `faulted`, with the reason `entry_left_over`, which breaks promise 6.
- **Steps.** A fuse-saving recloser whose indicator misses trips and recloses, and the fuse blows. The breaker trips 0.24 s later, for a second fault beyond an undirected indicator. That indicator flags every passage.
- **Cause.** The zone's exit lies on another segment than the breaker, so the radio's delay widens the age of that exit. The breaker's earlier entries within that age then count, but the exits that balance them are dropped as too old.
- **Attempt.** Keeping the exits within the same widened age passed 400 runs of the case, and the count rule's oracle. It was dropped on reading: those exits precede the period for which the zone's positions are known,
  and an unexplained one disables `hasTrippedWithoutExit`, which locates a fault behind a latched flag. Either could clear a shown fault.
- **Test.** The regression case of this name is expected to fail.
