# A backfeed under an order ended the loss of a source

A tester (a model) found it on real processes.

**How it showed.** A crew closed a manual tie under an open order, onto a feeder whose lost source had its breaker closed. The history said that the source had returned, and its alarm ended.

**Cause.** `isBackfed` followed only the recorded positions, so the voltage on the bus counted as the source's.

**Attempt, undone.** In `4b15ae62` it also followed each switch with no controller that an open order lets people move. A tester (a model) showed that a dip of 1.5 s then left the source lost until the order ended, with none of its feeders restored. That is worse, so the bug is open.
The voltages of a true return and of a backfeed are the same. Telling them apart needs the direction of the breaker's load, which no status has.

**Tests.** `TestBackfeedUnderAnOrderIsNoReturnOfALostSource` is expected to fail. `TestSourceReturnsFromADipUnderAnOrder` fails with the attempt.
