# A recloser that failed to trip cleared the fault behind it

Found by `fuzz --ordinary`, in 5 of 1,657 seeds with only the equipment that a deployment accepts. A recloser passed fault current and stayed
closed, and the breaker tripped. Each segment behind the recloser was clear until its own controllers reported. If they were silent, it
stayed clear, and a tie with no line test was allowed to close onto the fault.

**Cause.** A segment was cleared if its nearest protective switch had not tripped.

**Fix.** That inference no longer uses a switch that has flagged the current and stayed closed. The next protection toward the source counts.

Nor does a fuse count as intact protection once an indicator beyond it has flagged the current.

**Open,** as `failed-fuse-clears-segments-behind-it`. A fuse or a recloser with no controller flags nothing, so the segments behind one that
fails have the verdict clear until a controller there reports. They are still joined to the faulted trunk, and an open mark makes them
unproved, so no close onto them was seen.

**Tests.** `failedprotection_test.go` in `execute`, and the regression case `failed-recloser-clears-fault-behind-it`.
