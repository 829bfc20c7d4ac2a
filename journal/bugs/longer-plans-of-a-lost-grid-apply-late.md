# Plans of several steps showed as applied up to 25 s late in a lost grid

**Found by** the audit of `grid-return` on 25,000 feeders at `4c1726a6`. 235 of 60,157 plans showed as applied late: 113 behind collectors of 19.2 kbit/s, and 122 behind fast ones. Each of the 14 that were read from the first 20 s had two or three steps.

**Cause.** Under a backlog, a breaker's status waits for its region, or for one of 64 early places in a step. [Only a plan of one step](../breakers-first.md) is applied before that.

**Fix.** The status of a breaker that a plan of several steps moves is logged at once, like that of any other switch with a step. Applying such plans early too was rejected, since their other switches' statuses are not stored ahead of the log.

**Cost.** A step logs more statuses, as many as planning has released. [The full-size runs](../full-size-runs.md) have the result.

**Test.** In `TestLongBacklogOfALostGridPostponesNoResultOfALongerPlan`, 257 of 436 such statuses outlasted a turn without the fix, and none with it. No simulation of up to 2,500 feeders made a plan late, so the test counts those statuses.

**Open.** A longer backlog has the expected failure `lost-grid-leaves-states-unknown`: a status that waits for its region counts as unknown. Narrowband collectors add to that at full size.
