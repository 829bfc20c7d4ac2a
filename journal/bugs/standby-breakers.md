# A feeder with no segment ignored its mode, and crashed the leader

Found by a tester (a model), on real processes. A feeder whose breaker is normally open has no segment, and `fuzz` draws none.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Automation closed the breaker of a disabled feeder. | A switch took its modes and its grant version from the feeders of its segments. | `Model.ListSwitchFeeders` adds the feeder that it heads. | `TestModeOfStandbyFeederBindsItsBreaker` |
| A sag at such a breaker, with no indicator, made the leader panic. | It read the feeder's first segment. | It reads the breaker's far side. | `TestSagAtClosedStandbyBreakerIsExamined` |
| Every leader panicked while a tie between two sources' buses was closed. | The walk of that feeder is empty. | It has no measurement. The tie also counts as a backfeed, so it ends no loss of a source. | `TestClosedBusTieIsNoReturnOfALostSource` |

Refusing a bus tie was rejected, since a stored model that has one must still open. [Its load](bus-tie-load-is-not-counted.md) is a separate bug.

**Open.** The return to normal of a feeder with no segment ignores its breaker, which the return of the feeder that it supplies opens.
