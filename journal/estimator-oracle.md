# Checking the estimator against enumeration and against the plant

The estimator answers promise 1 with closed forms. The auditor notices a wrong answer only when it leads to a wrong move, which
took tens of thousands of seeds. Two checks, by a reviewer who had not written the estimator, look at the answers themselves.

## The oracle

A plain enumeration of 4 events on 5 segments would take roughly 300,000 histories for each network. Its limit on events would
also cut histories out of a group, and so make correct refusals look needless. It was not built. Instead a seed draws only what the
supervisor knows: the network, 8 steps, the silent switches and the sensing delays. Everything unseen is enumerated at each step:
up to 3 faults, both orders of two trips, 2 defective indicators, grant opens and unanswered commands. Every group is compared,
with all reports and with some missing, and the run goes on from one. Moves by hand, loops and stopped clocks are not modelled.

Its first 300 seeds had 108 closes that the estimator allowed and some history forbade. Longer runs found the rarer kinds.

| what was wrong | change |
| --- | --- |
| With two trips less than about 120 ms apart, an exit, a missing sag or a wrong flag of one cleared the fault of the other. | An exit counts only if the entries were counted, or no switch beyond it can have tripped. |
| A switch that had just tripped counted as the cut of a supply that its far side no longer had. | The far side must be live. |
| A loss did not pass a switch whose record has a gap. | It does. |
| A recloser had sensed its trip but not yet its loss. Behind a silent switch, a line test was allowed. | Any unindicated boundary may be the entry. |
| The controllers had begun to count passages, and the estimator still excluded those grant opens. | An exit rules out a grant open only against one entry. |
| An unanswered open was taken as a trip, which refused line tests needlessly. | A sighting says whether it is a trip. |

The first model let an indicator's defect begin between two trips 30 ms apart, and gave 2,070 such closes. Counting entries is then
unsound, and every segment above a silent recloser would need a line test. So a defect is taken to last through one step.

At 2faf8e5, 10,000 new seeds had 4.4 million histories and 8.3 million closes. Of those, 2,455,361 were allowed and 3,120,824 rightly refused.
The deliberate refusals were 2,032,726 in an indicated zone, 683,594 while reports were awaited, 4,858 onto a suspect of a failed test
and 1,447 after lost events. Another 1,294 were needless, all with a silent switch or overlapping trips. **16 closes and 24 positions were
unsound, and they are open.** The examples that were read all have two close trips. In most, a fuse and its breaker trip while an
indicator above the fuse misses (`-oracle-seed` 502757, 500139 and 507639).

The changes cost no measurable time. In storms of 150 feeders, pooled p99 `restore_s` went from 2.541 to 2.547 s with the first ones
(64 storms), and from 2.172 to 2.181 s with the later ones (48 storms, on a later planner).

One change was wrong. Letting an exit clear a segment whenever nothing beyond it had tripped passed the oracle, and then cleared a
real fault once the events beyond were compacted. The assertion caught that, and the oracle now compacts events too.

## The assertion

`check/truth` compares the leader with the plant after every step, and takes 6% of a seed. An estimate must lag the plant, so a
trip or a grant open counts only once the log holds that outage. It failed 15 of its first 6,000 seeds, none of which broke a promise.
Most were the oracle's kinds. The others need more than the oracle models:

- A segment behind a blown fuse was logged as live when its neighbour was restored. Only heartbeats contradicted that, so the outage left the log for good.
- After a restart stopped log time, a supply path through a close in doubt was matched with a later trip, and preferred to the real one.
- A loss was not followed through an unverified tie, and the end of that path counted as proof that nothing had tripped.
- A loss that no known position explained cleared its segment, although a crew's close had yet to be reported.

At 2faf8e5 it failed none of 5,000 new seeds. Longer sweeps found more in loops closed by hand, where passages from the two supplies
cancelled each other. One of those is open: a shown fault is clear until the next report (fuzz seed 9001244).

A sweep of 225,000 seeds failed it 28 times. Each of these causes now has a regression case, which fails without its fix:

- The controllers isolated where the estimate ruled it out: on passages in both directions, on a trip sensed after its loss, and after a supply that no position explained.
- A missing sag cleared a segment, although the switch was part of a loop closed by hand.
- One trip of a fuse flagged two exits, which cancelled the entry of a second trip. Another fuse blew after the only loss that its segment had inherited.
- The search for supply paths visited each loss once, so a tie in doubt hid the real path. Other paths ended at a switch that cannot interrupt.
- A close in doubt counted as conducting at a loss before which both sides were live, and so matched a later trip with that loss.
- An unproved election replaced a logged close with one of unknown target, through which no loss was followed. The wrong segment was marked faulted.
- A failed test whose command had left the log omitted the segments restored since.

Five seeds still fail. A repair report is delayed past a new fault (20516973). A segment whose switches are all silent counts as proved by its
neighbour's supply (20532666). A close by hand is unreported 2 ms after its trip (2514813). A stale status counts as contact while an uplink is down (20388369, 20569150).

## One hypothesis for the cause of a loss

Each sweep had added another reason to clear a loss, or an exception to one, and about 4 of 100,000 seeds still failed. Since eff47e3, a loss is clear only
if the records refute one hypothesis for every supply path: the current entered there, the path's nearest protection tripped, and each exit belongs to an
earlier trip. Proofs that need a single supply apply only where no loop is possible. The oracle now closes loops by hand.

| check | before | after |
| --- | --- | --- |
| failures among the commit's 15 regression cases, with the same monitor | 13 | 0 |
| 3,000 seeds from 82000001 | 1 failed | 1 failed |
| pooled p50 and p99 `restore_s` | 0.834 s, 2.345 s | the same |
| user CPU, one run each on a busy machine | 19.2 s | 18.1 s |

The last two rows are from `fenmark bench leader-kill --mode simulate --runs 8 --seed 500 --feeders 150 --faults 60 --duration 3m`.

The change costs restoration in a loop closed by hand, where an exit no longer always cancels an entry. Seeds 81432729, 81473770, 81485299 and 81493175
passed before it, and now leave an `unproved` segment stranded. That errs on the safe side, and is open.

Two false alarms of the monitor were removed with it: a status from an earlier outage, and a trip through a close by hand that the log has never held.
Both exemptions read the leader's log and have no time bound. So the monitor would miss a loss offset that is logged too low, and a leader that receives
a close by hand and never logs it. The auditor is unchanged.

The rewrite did not fix the most frequent failure. Two more causes were errors of order, within `sense_ms` at one switch:

- **A commanded close sensed after the loss that followed it.** The controller keeps its grant, and the estimate excluded the open. Of the 16 collected seeds that
  still failed, this fixed 15.
- **A trip sensed before the supply that caused it,** which needs `trip_ms` below `sense_ms`. The record showed only the old outage, so the leader closed the recloser onto
  a shown fault, with no failure injected. Such a trip now implies an inherited loss. `fuzz` rarely draws these times. In 2,000 seeds of a temporary draw with
  `trip_ms` from 1 to 500 and `sense_ms` up to 200, the two fixes took closes onto a fault from 2 to 0 and wrong estimates from 1 to 0. Stranded seeds stayed at 16.

Five seeds are open:

- 7104239 breaks promise 1. A recloser and its breaker trip together, and 93% field loss makes the breaker count as unreachable. The recloser's current left
  the breaker's segment, so that segment is only `unproved`, and a line test meets its located fault.
- 81501795 breaks promise 1. At 67% field loss, a silent switch joins two faulted segments into one zone. The repair of one makes the other `doubtful`, which allows a line test.
- 81491808 excludes a blown fuse behind an indicator that missed, 137 ms before the breaker's trip.
- 81589114 excludes a grant open at a switch that flags falsely, 0.9 s after another trip. It passes before eff47e3, and its cause is not established.
- 81169603 counts a closed tie as open in admission. The tie fell silent as it closed, and a crew then closed a loop through a switch with no uplink.

## Direct tests of the leader

One fixture runs a replica against real controllers, and can replace a cabinet or overflow its events, neither of which `fuzz` draws.
Writing it showed that an unanswered line test was forgotten when its switch came back without the events. The tests caught 28 of
31 mutations, and 30 once two of them were tightened. The survivor drops the early wake-up after capacity is freed, which a periodic review replaces.
