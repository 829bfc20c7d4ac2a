# The loser of an auction stays dead although it fits

**Found by** a tester (a model), on real processes, before any release had it.

**How it showed.** Two old outages waited under the utility's allowance, and load fell enough for one. The winner did not use the headroom: its tie was stuck, its line test failed, or an operator shed it again.
The loser stayed dead until its next timed review, and an outage has none after about 5 minutes.

**Cause.** An area under the utility's allowance is planned again once the load is below what its last decision read. That is enough only if the load was what held it.
A bid fits the load that it read, and is held by [the auction](../allowance-auctions.md). When the winner failed, the load only returned to that value.

**Fix.** A decision with a bid gets a timed review within 16 s, under either kind of allowance. That review bids again, or reads the load with the winner's share and waits for its fall.

**Cost.** One more decision for each lost bid of an old outage, by reasoning. It was not measured at full size. An area that fits nothing still has no timed review.

**Test.** `TestLoserOfAnAuctionGetsTheHeadroomThatTheWinnerDoesNotUse` plays four failures under each kind of allowance. Without the fix, the three above fail under the utility's.
Its later fault passes either way, and so does a source's allowance, whose losers are planned again at once and watch the winner's source.
