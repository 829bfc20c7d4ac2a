# The advice for a healthy lateral behind a manual switch is to repair a fault

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2`, and sa2 has no controller. With no fault, open sa2 by hand, mark it open, and release the hold on a2.

**Seen.** The next action is "Do NOT close sa2 by hand: ... Repair the fault, or use another supply", with no command. `repairs` is empty, and there is no other supply.
`outages repair a2` does make the close pass, but nothing says so. 31 of 96 random feeders with fuses and manual switches, on which every next action was followed, ended in this advice.

**Likely cause.** `Advisor.adviseManualClose` has one text for every error of admission. A segment that only lacks a line test needs the patrol and the repair report that `explainUntested` advises.

**Open.** `TestUnprovedLateralIsAdvisedAPatrol`.
