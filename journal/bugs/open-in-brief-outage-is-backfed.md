# Automation backfed what a person had cut off in a dead time or a loss of the source

Found by a tester (a model). A crew opened a sectionalizer by hand in a dead time, and a tie closed onto the far side 1.4 s later. An operator's open during a source loss of 4 s did the same.

**Cause.** The trip or the source began the outage, so only the switch was held. The rule that also holds what a reclose would supply existed only for an operator's command, and only for a reclose.

**Fix.** `MayRegainSupply` covers a reclose and a lost source. An operator's open, an open by hand and an open mark all use it. A late report also holds the far side if the near side is live by then.
The first fix lacked that for a mark, which nearly always comes after the dead time. A second tester (a model) showed that the mark itself then started a backfeed.

A near side that a command has supplied holds nothing, since a lockout preceded that. The rule runs after the supply is derived: before that, `open-by-hand-with-trips-in-loop` took a near side for live, and stranded a feeder.
An open that ends a backfeed through the bus of a lost source now also holds the other feeders of that bus (`TestOpenOfABackfeedHoldsEveryFeederOfTheLostSource`).

**Cost.** An operator who opens the breaker of a lost source must release the feeder before its neighbours pick it up.

**Test.** `TestOpenHoldsWhatWouldRegainSupplyByItself` and `TestLateMarkOfAnOpenInADeadTimeHoldsTheFarSide` in `internal/supervisor/execute/observe`.
