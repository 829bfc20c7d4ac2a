# The loser of an auction stays dead although it fits

**Found by** a tester (a model), on real processes, before any release had it.

**How it showed.** Two old outages waited under the utility's allowance, and load fell enough for one. The winner did not use the headroom: its tie was stuck, its line test failed, or an operator shed it again.
The loser stayed dead until its next timed review, and an outage has none after about 5 minutes.

**Cause.** An area under the utility's allowance is planned again once the load is below what its last decision read. That is enough only if the load was what held it.
A bid fits the load that it read, and is held by [the auction](../allowance-auctions.md). When the winner failed, the load only returned to that value.

**Fix.** A decision with a bid gets a timed review within 16 s, under either kind of allowance. That review bids again, or reads the load with the winner's share and waits for its fall.

That left up to 31.6 s under the utility's allowance, against 7 s at `8cbb2449`: the review read the winner's share, and the load is checked only every 16 s.
So an auction now remembers its losers. The first decision that finds a winner dead, with no close planned or released for it, has them planned again at once, with a new sum of the utility's load.
A timer of 2 s in place of that sum failed: any earlier decision of the loser cancels its timer, and reads the old sum.

**Cost.** One more decision for each lost bid of an old outage, by reasoning. It was not measured at full size. An area that fits nothing still has no timed review.

**Test.** `TestLoserOfAnAuctionGetsTheHeadroomThatTheWinnerDoesNotUse` plays four failures under each kind of allowance. Without the fix, the three above fail under the utility's.
It now allows 5 s after a later fault or an open, in place of 30. With 30 s, its later fault passed either way, and so did a source's allowance, whose losers are planned again at once and watch the winner's source.
