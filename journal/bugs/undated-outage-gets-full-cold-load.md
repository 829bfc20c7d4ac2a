# An outage of seconds counted with the highest cold load

Found by `fenmark fuzz` (seeds 200073088, 200078060, 200045748 and 300000272). A restored segment counted with 1.5 times its load instead of 1.01, so its neighbours no longer fitted.

**Cause.** Only the segment's own events, and the leader's memory, dated its outage. A new cabinet or a model change drops the first, and a failover or a model change the second.

**Fix.** The entry that logs an outage holds lower bounds on the clocks of four cabinets at its start, spread over the substations. Any of them that is still in service bounds its length.

**Why it is safe.** The readings precede the proved start by 2 s, and are logged anew if later events move that start. Their age comes from the same cabinet's clock and a proved sample time, with drift. They affect only cold load.

**Cost.** About 70 bytes for each segment that has had an outage. If all four cabinets are replaced too, under another leader, the highest cold load applies.

**Tests.** `TestNewCabinetsKeepTheAgeOfAnOutageFromAnEarlierTerm` in `internal/supervisor/execute`. The cases `limit-after-new-cabinets` and `new-leader-estimates-full-cold-load` in `internal/check/fuzz`.
