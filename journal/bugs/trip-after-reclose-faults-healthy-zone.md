# A trip just after a fuse blows on a reclose leaves a healthy zone faulted (open)

- **Found by** `bench hurricane-peak --mode simulate --feeders 300 --seed 612005`.
- **Showed as** the first zone of a feeder that stayed `faulted`, with the reason `entry_left_over`, which breaks promise 6.
- **Steps.** A fuse-saving recloser whose indicator misses trips and recloses, and the fuse blows. The breaker trips 0.24 s later, for a second fault beyond an undirected indicator. That indicator flags every passage.
- **Cause.** Not traced further. It needs the narrowband radio, and a feeder of four segments with the same timing does not show it.
- **Test.** The regression case of this name is expected to fail.
