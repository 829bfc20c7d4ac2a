# A line test met a fault that was located in the same zone

Found by `fuzz`, in seed 82002096 of `--ordinary --practices`. Two faults start together in a marked loop whose breakers have no indicator. One segment became `faulted`.
Those that a manual tie and a switch with no indicator joined to it were only `unproved`, and the line test of one met the fault.
In seed 82003697, the joining switch is a recloser with no indicator whose protection has failed.

**Cause.** Each segment is counted by itself. Further from an exit, the time bounds are wider, so the reported trip beyond it no longer explained that exit.

**Fix.** A segment whose entries are uncounted is `in_zone` if the count of another segment of that zone has located a fault in the same outage. The location has such segments counted again.

**Cost.** Those segments need a repair report, like the rest of the zone.

**Test.** The cases `located-fault-covers-unindicated-zone` and `located-fault-covers-unindicated-recloser`.

**The case also shows an older bug.** With seed 5, here and at `4c1726a6`, `f2-b20` counts at 10.8 times its load and stays dead. A manual tie beside it is marked 1.6 s after its close, so a measurement in between probably took the loop's current for that segment's.
Discarding measurements at such a mark could hide a real rise of load, and was not built. The case has the marker `load-bound-exceeds-true-load`, which names no kind, so a line test against the located fault still fails it under every seed.
