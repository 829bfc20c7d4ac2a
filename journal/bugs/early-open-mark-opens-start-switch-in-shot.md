# Two early open marks let a `start` switch open during a shot

A tester, which is a model, found it on 4 of 4 feeders of the real programs.

**How it shows.** Two manual switches in series, below a recloser, are marked open before they move. A fault follows below them. Automation opens the `start` switches there in the first dead time, and the shot drives fault current through one in travel.

**Cause.** `listUncertainTies` stopped at the first open switch, and `FindAwaitedLockout` of its far side stopped at the second. Three other waits of a `start` switch crossed no mark at all, which a reading of the code then found.

**Fix.**

| Wait | Now |
| --- | --- |
| For a lockout (`listUncertainTies`) | Crosses every open manual switch into a dead segment, marked or not, as `BoundNextSupply` does |
| For the report of a dead recloser (`mayDeadRecloserHideTrip`) | Also runs with the unproved marks closed |
| Of a close for a grant's open (`isAwaitingGrants`) | Includes the switches beyond unproved marks |
| Between a commanded open and a close | Neither is released while the other is under way beyond unproved marks |

`FindAwaitedLockout` is unchanged, since every other move would wait with it.

**Cost.** Those moves wait for a sequence, a report, a grant or a command beyond the manual switches. An operator's close that waits for a silent switch's grant can end with no move, and must then be requested again.
150 seeds from 77100000 of `--ordinary --practices --with crews` fail the same seeds before and after.

**Test.** The four tests in `release/openmarks_test.go`. Each failed without its change.
