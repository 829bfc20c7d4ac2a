# The leader of a forgotten term replaced acknowledged entries

Found by a reviewer (a model), from the code, and then by a randomized test. One old disk was enough.

**History.** B and C restart as a bare majority, and elect C in a skipped term. C pauses before a witness hears it.
B returns on an old disk. A and B skip to a term that is lower in about half of the runs, and acknowledge writes.
C resumes, still as a leader. A and B answered its heartbeats, which proved its stale view, and took its log.
If C had stepped down, its messages had overwritten the witnesses by then, which vouched for it in the next election.

**Cause.** [Setting a log aside](../diverged-log.md) took the higher term for the later history. That holds only if the
abandoned entries follow no unproved election of their own. Otherwise the order of the two elections is unknown.

**Fix.** A replica whose latest committed skip the other log excludes gives that log no vote, and no answer that proves
a view. It takes that log only from a leader that has proved a majority without it. A heartbeat carries the leader's
skips until the follower has acknowledged an entry.

A check of the witnesses before each replacement was the first idea. It fails, since C overwrites them as it resumes.

## Measured

The older randomized test lets the witness see every commit, so it loses no entry and never sets a log aside.
`TestHiddenRollbacksLoseNoSecuredEntry` hides commits from the witness, forks histories, and checks each proved view
against the secured entries. It has 3 or 5 replicas, one witness, crashes during writes, and full, empty and old disks.

| runs | lost a secured entry: before, after | had not converged 40 s after the last fault: before, after |
| --- | --- | --- |
| 2,000, with many disk losses and pauses of up to 8 s together | 49, 9 | 103, 203 |
| 3,000 as committed: many disk losses, or one and long pauses | 45, 0 | not checked |

## Open

- **`forgotten-leader-overwrites-witnesses`.** Nine of the remaining losses were traced, in the first row and in an
  intermediate version. Each had a resumed leader that overwrote the witness, and a second lost disk, whose replica then
  voted for that leader or followed it by the ordinary rules of recovery. So the committed test does not combine them, and
  `TestSecondDiskLossBesideAForgottenTermLosesNoSecuredEntry` is expected to fail. A witness that also kept its last
  position before a skip would expose it. That changes the field link and the controller's storage, and is not built.
- **The fix costs availability** in such histories, as the first row shows. The stalled groups that were read had two
  histories that each followed a skip. A restarted replica takes the higher term as its floor, and votes for neither.

**Tests.** `TestLeaderOfAForgottenTermReplacesNoSecuredEntry`, with 3 and 5 replicas, and the two above.
