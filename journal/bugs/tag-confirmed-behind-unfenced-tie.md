# A tag was confirmed behind a tie that the earlier cluster could still close

A tester (a model) gave the lead, and a test of two clusters showed it.

**Cause.** A live segment counted as safe from any close that is not on its supply path, and only the ties below it were examined. The earlier cluster lacks the tag, so after a trip it would restore the segment through a tie above it.

**Fix.** No tag is confirmed while an open switch that reaches it is unfenced.

**Cost.** Until `finish-takeover`, one silent tie delays every tag of its feeders.

**Test.** `TestLiveLineTagAwaitsTheFencingOfAnOpenTie` in `internal/supervisor/execute`.
