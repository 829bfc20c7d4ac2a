# An allowance serves a low priority first

**Found by** two testers (models), on real processes.

**How it showed.** After a lost grid, `allowance 1100` restored 100 kW of priority 10 and the 900 kW of priority 1 behind it, while 800 kW of priority 9 on another source stayed dead.
With 300 dead feeders, 4 to 11 of 100 segments of priority 10 were restored, and 59,000 kW of priority 1 took the rest. Nothing is shed, so they stayed dead.

**Cause.** The planner ranks load only within one area. Among areas, a round's decisions were sorted by their one best segment, and the first took all that it asked for.
Areas of later rounds got what was left. The allowance of a source had the same defect, whenever its areas were too large or too many to be planned jointly.

**Fix.** An area whose pickups may displace a higher priority elsewhere only bids for them, and plans what [an auction](../allowance-auctions.md) has awarded.

**Cost.** One more decision for each contested pickup, and one for each waiting area of a higher priority. A pickup waits until those have been planned.

**Tests.** `TestUtilityAllowanceServesSegmentsOfAllAreasByPriority`, `TestUtilityAllowanceServesSmallCriticalLoadsOfLaterRounds` and `TestAllowanceOfASourceServesSegmentsOfAllAreasByPriority` fail without the auction.

**Failed attempt.** The first version took an area as planned once a round had claimed it. A decision that is discarded as outdated is claimed too, so its bid was lost, and 52 of 60 critical segments stayed dead.
