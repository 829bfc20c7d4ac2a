# Every replica dropped the events that awaited their securing

**Found by** a reviewer (a model), by reading. With a replica down and silent witnesses, one unacknowledged write holds back every later event.
Past [the limit](model-change-in-grid-loss-drops-history.md) each replica dropped the same ones, so writes that were acknowledged later were in no audit log. **It is narrowed, and still open.**

**Fix.** The entries with a write outlast that overflow, unless they alone take half of the limit. The other events still become a gap, which lists and reports name.

| rejected on paper | why |
| --- | --- |
| No limit | Every running replica would exhaust its memory at once, in a storm. |
| Store the events at once | The history would show a tag as confirmed that one old disk can still remove. |
| Store them, and hide them until they are secured | After a restart no index is known as secured, so the bound needs a new stored field, in the copies between replicas too. |

**Cost.** Up to half of the limit stays in memory.

**Tests.** `TestWritesThatAwaitTheirSecuringOutlastAnOverflow` in `internal/history`. `TestEventsThatAwaitTheirSecuringOutlastAnOverflow` is expected to fail.
