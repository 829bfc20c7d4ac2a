# An open manual switch blocks the restoration of the segments upstream of it

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. sa2 and sa3 have no controller, and the switch sl feeds the
lateral l1 from a1. A crew opens sa3, and it is marked open 2 s later. After another 5 s (or 28 s), fault l1.

**Seen.** cba trips and sl opens, but cba does not close. a2 is `unproved` ("no reported trip or command explains its outage"), and a1 is `inseparable`. After
`switches close cba`, `outages` lists the live a2 as dead and `held`. Without the crew's open, cba closes at once.

**Likely cause.** No controller senses a2, so it inherits a possible loss from a3's outage, which the mark does not remove. `ListOrigins` (`estimate/origin.go`)
counts that loss as present in every later outage, and returns `OriginPossiblePerson` since the two origins differ. A second, unmarked open of sa2 is possible,
but the mere possibility of one should hold nothing.

**Open.** `TestManualOpenLeavesUpstreamRestorable` in `internal/supervisor/execute` is expected to fail.
