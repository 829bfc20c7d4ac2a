# The retries of a tie with a failed disk delay the relief of an overload

Found by a tester (a model) on real processes.

Feeder a (2,400 kVA) has ties to b and c. Each feeder has three segments of 300 kW.

1. Make the state file of the controller of the tie to c unwritable. Put faults in b1 and c1. Feeder a picks up b2 and b3, and the other tie is retried every 2 s.
2. Multiply the load of a1 by 6, so that a carries 125% of its rating.
3. Relief took 7 to 23 s in eight trials. In two more it had not begun at the end of the wait, after 11 s and 40 s.

**Cause.** Each refused close counted as switching, so the feeder was seldom steady for long enough to be measured. Only a stuck switch's retries were disregarded.

**Fix.** Measurement disregards the retries of both defects. Admission still counts such a close.

**Cost.** None.

**Test.** `TestFeederIsMeasuredBesideATieWithAFailedDisk` in `internal/supervisor/execute`.
