# After a dip at some switches, a breaker closed onto a shown fault

Found by a tester (a model), on the real programs. It showed in 7 of 7 runs, with the reports of the fault 1 to 2 s late.

**Cause.** The switches of a segment are taken to count the same outages. One that had missed the dip gave its next loss the dip's number, which a lasting supply had settled. Records were realigned only in dead areas, or when they had events to compact.

**Fix.** Before a device with `latched_flags` logs anything, the leader checks whether it provably kept its voltage beyond an outage that its record lacks. If so the record restarts with its neighbours' numbers. A switch that lacks an outage is polled after a second, so this usually happens while the segment is live.

**Cost.** A fault before that poll finds the record restarted, and leaves the zones beside it `unproved`. A fault within `sense_ms` and a radio delay of the dip cannot be told from it.

**Test.** `TestDipAtSomeSwitchesHidesNoLaterFault`.
