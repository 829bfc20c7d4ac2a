# A replica that started from a snapshot of its memory lost acknowledged writes

**Found by** a review (a model) of [the copied directory](copied-replica-directory.md), and listed with no test. A second run of the simulated group with equal inputs now supplies the clone. **It is narrowed, and still open.**

| case | before |
| --- | --- |
| The clone of a follower and the third replica form a second majority. | Both majorities acknowledged a tag, and the second overwrote the witnesses of the first. |
| The same with a clone of the leader | Both led one term, so no witness told their entries apart. A replica later panicked. |
| A follower returns to a snapshot, and the leader stops. No clone runs. | It elected the third replica with no witness, and the tag was lost. That is one old disk, which the guarantees cover. |
| The same while the leader runs | The follower panicked at the next heartbeat. |

**Cause.** Only a start counted as a possible loss of data. A machine that resumes from a snapshot keeps its incarnation and its trust, and has forgotten its later promises.

**Fix.** Its monotonic clock stood still meanwhile, and the peers' messages already show that. A lag of 500 ms now starts a new incarnation and a recovery, within the process.
The clone is then a copied directory, and the reverted replica an old disk. Only witnesses that were sampled after the resume count.
The clock seeds the new random ids, so two clones of one snapshot differ.

**Failed attempt.** The first version took one correction of 500 ms. Messages that were queued meanwhile show the lag in steps of a heartbeat, so it fired 61 times in 500 seeds with a suspend, and the tag was still lost.
The corrections are now summed, less a quarter of the elapsed time, and it fires 340 times. Bounds for the replaced incarnation still correct the clock.

**Cost.** A plain suspend has the same inputs, so it costs what a restart does. With every peer up, that is a round trip. With one of three down, it needs six witnesses and an unproved election.
The known issue `suspend-and-leader-kill-refuse-queries` began with this fix: with the radio down too, its case refuses 8% of the queries.

| seeds | unproved elections | failed |
| --- | --- | --- |
| 500 from 55000, `--with suspend,replica-failures` | 182 before, 228 after | 0 before, 1 after |
| 300 from 56000, `--with majority-suspend` | 59 before, 84 after | 0 before and after |

Seed 55447 leaves a segment `unproved` after a suspend of the leader while a follower is paused. It is not traced further.
Seed 84001050 of `--ordinary --practices --with crews,reclosing,operators` stops three of five clocks during an open and a close by hand. Its shrunk case leaves a segment held in 3 of 6 runs, against none before, probably for this reason.
A tester (a model) suspended real replicas 24 times, with a bare majority, a voter and no field link, and each recovered.
The auditor does not yet excuse refusals after a suspend beside a stopped replica and silent witnesses, as it does after a restart. None of those seeds drew that.

**What remains** is `clone-with-running-clock-loses-writes`. A hypervisor may advance the clone's clock, the snapshot may be under 500 ms old, or a cloned leader may send an entry before its first answer arrives.
Each majority then has exactly the inputs of a run with no clone, until a witness shows the other. A term and an index do not name the entry there, so only a digest of the log in each witness could refuse the second.
That changes the field link and the controllers' state, and is not built. Taking every pause for a restart was rejected, since a loaded machine would then need the radio for its elections.

**Tests.** All of `internal/replica/cloned_memory_test.go`. `TestCloneWhoseClockRanLosesNoAcknowledgedWrite` is expected to fail.
