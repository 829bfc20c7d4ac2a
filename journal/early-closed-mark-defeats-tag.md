# A closed mark that precedes the crew's close is lost, and automation then energizes a confirmed tag

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. sa3 has no controller. A crew opens it, and it is marked
open. Run `switches mark sa3 closed`, and have the crew close it 2 s later (0.2 s was enough for a manual tie). Later run `switches open sa2`, `tags place --bus
a3` and `outages release-hold a2`.

**Seen.** The mark is accepted, but `switches` shows sa3 as "last known open" while it is closed and a3 is live, with no alarm. The tag is confirmed, with
"Segment a3 is dead". Automation then closes sa2, which energizes a3. In the same state it energized an advisory feeder's segment with no approval. If the mark
follows the close, a3 stays dead.

**Likely cause.** `InferPosition` (`estimate`) proves the switch open right after the mark, and `recordSighting` replaces the mark. It never infers that a
switch with no controller is closed, so the later supply from an unknown source changes nothing, and admission counts the switch as open in the next outage.

**Open.** `TestEarlyClosedMarkProtectsALaterTag` in `internal/supervisor/execute` is expected to fail.
