# Orders on every tie, with many tags, stalled each leader

**Found by** a tester (a model), on real processes. On 400 feeders, 600 orders and 1,000 tags grew each replica to 5 to 11 GB, and an unrelated fault was not restored.

**Cause.** A tag blocks each recloser that an open order could put into its supply. Those orders joined all feeders, so each tag held 1,200 blocks, and each new tag logged every list of holders again.
Each due switch also renewed the blocks of every tag there.

**Fix.** An order is refused if the open ones could then join over 32 feeders. A step renews the blocks of each tag once.

**Rejected, on paper.** One shared holder for a region would keep the log small. But one tag would still turn off the reclosing of 400 feeders, which no utility wants.

**Cost.** A new limit, in the changelog. Orders of an earlier release that exceed it stay open.

**Test.** `TestOrderThatJoinsTooManyFeedersIsRefused`. The single renewal has no test of its own.
