# Import ignored `max_loading_percent`

Found by a tester, which is a model, on real processes. A line limited to 50% kept its full rating, with no note.

- **Cause.** The column was never read.
- **Fix.** It lowers the ratings of lines and of both kinds of transformer. A value above 100 raises none.
- **Cost.** None.
- **Test.** `TestTightestRatingInSeriesApplies`.
