# An import changed the loss, and cut the list of shared ratings, with no note

A tester (a model) saw the loss off by over 5% in 299 of 2,000 random imports. Those files were not kept, so new random ones were compared with the importer's own solution of the whole file, not with pandapower.

**Cause.** A source is a Thevenin equivalent. It has the loss of its own current, but not that of another substation's, of high-voltage load, or of current that circulates
between transformers. Each of those three changed the loss by over 1% in all of 50 files. With none of them, all 50 agreed within 1%. Voltages were checked already.
Separately, each note listed only eight elements, so a ninth shared rating was named nowhere.

**Fix.** A warning gives both losses. The notes on shared ratings list every one.

**Limit.** A shared rating still bounds each source, not their sum, since the format has no element above a source. Fixed shares would be safe, but would refuse the transfer
between two such sources, which does not change their sum.

**Tests.** `TestLossDiffersOnlyWithOtherCurrentAboveASource` and `TestEverySharedRatingIsNamed` in `internal/importer`.
