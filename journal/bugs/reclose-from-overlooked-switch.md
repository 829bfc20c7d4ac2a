# A switch that the leader had overlooked could still reclose

Found by `fuzz --ordinary --practices`, with and without `--devices dnp3`. A shot met a `start` switch that was opening, energized a tag, or joined two sources.

**Cause.** The leader awaited only the sequence on one recorded path. It missed a recloser beyond an unmarked manual switch or an early open mark, the second supply of a loop,
and the recorded path itself if an unverified tie gave a shorter one. A neighbour's status from the previous outage also proved a lockout.

**Fix.** An open and a tag await each of those sequences. In a recorded loop, reclosing is blocked and no `start` switch has a grant. An outage that a later supply has ended proves no lockout.

**Cost.** A temporary fault in a loop is a sustained outage. The blocks of a loop can outlast the audit's limit of 10 s after the release of a tag, as in seed 31020133 at `6d6557bf`.

**Tests.** The cases `start-open-in-unmarked-loop`, `early-open-mark-confirms-tag-in-dead-time`, `reclose-closes-loop-again`, `start-switch-isolates-in-marked-loop`, `unverified-tie-hides-recloser` and `stale-outage-proves-recloser-locked-out`.
