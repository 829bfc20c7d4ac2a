# In mid-upgrade, an old survivor and an old learner exited

**Found by** a tester (a model), with the programs of `ec8eac45`. `admin takeover` gave an old survivor a state of format 6, and an old learner exited when the last voter was upgraded.

**Cause.** The command converts the state to its own format, and checked no survivor's. The new format waits only for old replicas that can lead, which a learner cannot.

**Fix.** The takeover refuses, before any change, a survivor whose exported log has an earlier format. A leader that has written the new format sends an old learner only heartbeats.
That learner refuses queries, and its status says `upgrade due`.

**Failed attempt.** The first check read the format as an entry's first field, which in a snapshot it is not. Only the run with the earlier programs showed that.

**On real processes.** A rolling upgrade of three voters and a learner from `ec8eac45`, under writes and with two faults, kept all 113 acknowledged tags, and the learner ran throughout.
A takeover with two old survivors was refused, and succeeded after their upgrade. Each ran once.

**Cost.** A takeover in mid-upgrade needs the old survivors upgraded first.

**What remains.** An old survivor with an empty log shows no format, and exits with an error that names it. It has no data to lose.

**Tests.** `TestTakeoverRefusesASurvivorOfAnEarlierFormat` in `internal/cli`, and `TestOldLearnerGetsNoEntryOfTheNewFormat` in `internal/replication`.
