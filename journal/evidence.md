# Which status is evidence

## Problem

"No passage" clears a segment only if it describes this loss of supply. The randomized simulation found each
way in which my first rule, "sampled after the last logged energization", was not enough. Most showed only
with the line test off, which is why it is drawn.

| Counterexample | Change |
| --- | --- |
| A close, a trip and both reports were delayed, and a status from the first outage cleared the segment | A status must show the latest loss that any neighbour reports. A new loss on a dead segment starts a new outage. |
| A zone's own internal switch counted as its exit | Only passages across the zone's edge count, and entries must not outnumber exits. |
| Zones merged across an in-doubt tie, and mixed two outages | Zones join only through switches read back as closed. |
| One repair cleared a zone that held two faults; one fault was then energized 15 times | Such a zone is `unproved`, and needs a line test. |
| A second fault of the same trip lay behind a silent controller | The same. |
| A contradiction on one feeder made a located fault on the next doubtful | Doubt crosses neither an open tie nor a tripped switch, and stays in one incident. |
| A crew's close made a faulted segment live for 80 ms, which cleared it | A known fault is cleared only by 500 ms of voltage. |
| A segment behind a silent open switch was taken for live, and lost its repair | The repair's time is kept, and covers any loss that began before it. |

Three of my fixes made things worse before the next run showed it: taking any new loss as proof of a close
(64 of 12,000 seeds), not counting a sectionalizer's unseen close and reopen (3 of 12,000), and requiring
sustained voltage for doubtful segments too.

## Where the promises conflict

Without a line test, promises 1 and 6 cannot both hold behind a silent controller. Take a feeder with a
silent lateral switch and a fault further down the trunk. The reports are the same whether or not the lateral
has a fault of its own in the same trip. Reclosing breaks promise 1 in one case, and waiting breaks promise 6
in the other. Fenmark waits.

After an election that may have lost entries, a silent tie may be closed, while promise 6 counts it as open.
Fenmark proves it open where it can: by a live and a dead side, or because both sides have proved supply paths
and no leader admits a loop. Otherwise it waits.

## Ordering events on the switches' own clocks

177 shrunk failures from 200,000 seeds showed that most remaining faults were errors of order: the leader knew what had
happened, but not before or after what. Statuses now carry the age of the last move and of the last failed test.

| Counterexample | Change |
| --- | --- |
| A crew closed a switch during a line test, and the healthy side was marked faulted (about 40 of the 177) | A test that a hand close overlapped is doubted, and run again by itself. |
| A controller that lost its disk reported the previous test's failure as this one's | The switch keeps the failed test's epoch. |
| A repair of a segment with only silent controllers was lost (about 15) | Neighbours across silent sectionalizers date the outage. A repair stops covering outages once the segment is seen live, so an unproved election need not void it. |
| A rebooted controller's status, with no echo, was mixed with a neighbour's from the outage before | Such a status is no evidence, and voids older ones. |
| A switch with no line test energized the hidden fault for 80 ms, which counted as a pass | A trip within 500 ms of the pass explains the test. |
| A tripped recloser with no controller was never proved open: each poll's answer made the other sample too old | Dead times prove an overlap without new samples. |
| A model change put every switch with no controller back in its normal position, and reset all time bounds | Both are carried over. |
| A deposed leader acknowledged an outage that it could not commit; isolation took 3.1 s | Events are acknowledged after their commit. |
| A second trip, 80 ms after a close by hand, masked the fault that the first had shown | Controllers keep the first outage's passage across up to 500 ms of supply. |
| A test through a silent switch was repeated after the far side was divided | Operable switches around a silent one open before the first test. |

What I got wrong, each found by the next sweep:

- I ordered moves and tests by log time, which stops in a failover, so later opens looked earlier and healthy segments were marked
  faulted (4 of 4,000 seeds). Statuses are now compared directly, with the wall clock as the second choice.
- I estimated times from any status. After a pause or a reboot the estimate was seconds off, and tests were repeated, in one case
  without end. Repeats rose from 4 to 14 in 100,000 seeds. An estimate now needs bounds within six round trips.
- I took a silent recloser as closed if both sides lost supply together. Two faults in one instant trip two devices together.
- I line-tested any zone that only a long-silent switch could have fed. On the slow mesh that tested a located fault in 3 of 128
  full-size storms, and in none of the small cases. A switch that opened by itself now keeps its zone suspect.

## What a silent switch's surroundings show

132 shrunk failures were left from about 1.2 million seeds. I sorted them by cause, and fixed the causes that a new source of evidence could settle.

| Counterexample | Change |
| --- | --- |
| A test through a silent sectionalizer failed, and the far side was repaired. Waiting stranded load, and retesting was sometimes a repeat. | A switch opens under its grant only if its peers reached the same verdict, so their statuses now carry that verdict. |
| A status was delayed by seconds, so a close by hand could not be ordered against a test | It is dated by the loss of voltage that it shares with faster statuses. |
| A close by hand was known only to the leader that had seen it | It is logged, with its times. |
| A wall clock jumped between a repair and the late report of its outage (4 of 150,000 seeds) | An event clock, which runs on the replicas' monotonic clocks. |
| A transfer, or a fault upstream, cut off a segment beside a silent open switch, which then counted as the fault's entry (14 of the 132) | If reporting switches lead to the one that cut the supply, no current entered elsewhere. |
| A silent close between two dead sides stayed in doubt, and its test was repeated | A target that has stayed in the same outage proves the switch open. |
| A controller that had rebooted between two outages counted as showing no passage in the first | A status says whether it observed the first, and how long supply lasted. |
| A replica had missed a trip, and reported the later close under the version from before both | A switch is unknown while its controller holds a command that the replica's log lacks. |
| A crew ended an outage that no leader had seen, and its cold load overloaded a source by 1.5% | The duration that the switch measured is logged. |

What I got wrong:

- **Announcing each close to the peers** (b928988, removed in 681585d). A controller that had neither answered nor announced was taken not to have tested. That restored the
  load behind a stuck tie that falls silent, about 2 seeds in 100,000. But a new grant, a lost announcement or a substation's radio failure also gives no announcement, and 300,000 seeds
  had 10 repeated tests, most of them from this. The absence of a message is no evidence, as the design says. An earlier form (9eeb88a) reported only the failure, which a killed controller cannot do.
- I first judged that an entry had been applied promptly by its agreement with the running clock. A restarted replica met that by chance, lost 13 s, and took an old repair for a new one. It now asks the wall clock.
- I required a repair to follow a test by 25 ms in all cases, to remove the last repeats. That stranded about 40 of 300,000 seeds to save about 2.
- I let a grant open a switch again after a crew had closed it. That fixed about half of the late isolations with no majority, 1 or 2 seeds in 100,000, but a controller would then undo a crew's move by itself. It was never committed.

## Reviews, and the last causes

Two reviews, each by a model that had not written the changes, attacked them with targeted scenarios. The first found four unsafe cases, three of them my regressions,
and a fifth that I fixed by discarding the repair times whenever a leader had restarted. That fix then caused 8 of the next 38 failures of the fuzzer.

| Counterexample | Change |
| --- | --- |
| A repair was reported before the leader knew of the fault, and the replicas then restarted (those 8) | The repair is also dated on the clocks of the boundary controllers, and of four distant ones. Boundary clocks alone left 2 of 80,000 seeds, in which those controllers had restarted too. |
| All wall clocks were set back by about the downtime, so replayed entries looked new, and an old repair cleared a new fault | An entry is new if it has the current term and follows a recent proof. The wall clock no longer decides. |
| A tie died between two outages. Its status from the first passed for a sign of life, and the close stayed in doubt. | The status must have arrived after the present loss. |
| A controller with no downlink rebooted, and its assumed test never ended | The test keeps its command, and ends by the rule for any command. |
| One of 96 full-size storms: a collector failed just after a close, so nothing could prove the tie open. Its other side then lost supply too, and another tie repeated the test. | An expired close that energized nothing forbids the same test. No fuzz seed had shown this: it needs a failure of one substation of several. |
| A suspect segment explained a failed test, and a false indicator then made it doubtful | The test makes it faulted. |
| With no line test, one silent recloser beyond an ordinary fault kept its segments dead (7 of 40 cases that the fuzzer excuses) | They return if no fault current entered the zone, at the loss or in the 5 s before. Statuses flag such a prior passage. |

The second review broke that last rule with a missed indicator at the zone's entry and two faults: 82 of 699 targeted cases energized a fault. Counting a prior
passage anywhere in the area, and different loss times on the recloser's sides, left 19, all with faults at most 60 ms apart. The reviewer recommended
withdrawing the rule. I kept it: the remainder needs no line test, a silent recloser, a wrong indicator and two faults at once, and a silent sectionalizer
has the same exposure. Without the rule, one fault and one silent recloser strand load.

Not changed: most of the other excused cases are a zone with no line test, of which a crew has reported only one segment repaired. The report does not say that the fault was there.

## Causes that a larger sample showed

I read about 350 shrunk failures, from sweeps of 864,000 seeds and from the earlier ones. Each row was run by itself on those cases.

| Counterexample | Change |
| --- | --- |
| A failed test was dropped as "live since", because an earlier outage had been logged after the close's release | A status that shows one outage since before the test overrides the log. |
| A silent or manual recloser tripped together with the breaker, and a repair beyond it led to a repeated test (12 of 29 violations of promise 1) | I had listed this as undecidable. It is not: current that is unaccounted for on either side of the recloser either tripped it or ended on the near side. |
| A crew closed a switch that had opened unseen, and the test was taken to have passed through it | The logged close by hand is compared with the test. |
| A fault was located in the first of two outages. A reboot erased those indications, and the later ones cleared it. | Such a fault is logged as faulted, not suspect. |
| A close by hand onto a located fault, with a missed indicator, made it doubtful (7 of 1.7 million seeds) | Not if the supply lasted about one trip, and the indications end just before the segment. Without the two conditions, 16 cases stranded load. |
| The exit of an earlier outage cleared a zone, across a sectionalizer that had opened unseen; a fault was energized | Different outages on its two sides prove it open. |
| A repair that preceded an unanswered close counted as the cause of a later trip | It must follow the close. |
| Fault current left a segment that only a switch in doubt could have fed (9 cases) | It counts as leaving the supply side, which is then unproved. |
| Two doubtful segments, joined by a manual switch, could not be tested singly | They are tested together. |
| A close by hand, a second trip and a failover left no bound on an outage, so full cold load was assumed | Every replica keeps the last supply before a series of outages. This and the row above fixed about 35 cases. |
| Two wrong indicators cleared a faulted segment after every trip, and a switch with no line test closed onto it 29 times | Three brief supplies in a row make a segment unproved. That adds 40 excused cases in 408,000 seeds. |
| A false indicator made every transfer fail, and customers were interrupted every 8 s | A failed transfer pauses the next, for a time that doubles. |

What I got wrong:

- **A controller that reports but does not hear was taken never to have run its close** (`deaf` in c5a2537). It fixed 4 old cases, and repeated 5 tests in 864,000 seeds, since a delayed command does arrive.
- **An unanswered open was taken as not carried out** (358f338). It fixed 12 cases for 1 repeat in 864,000 seeds. A review showed a repeat in 20 of 20 runs with a one-way link. I withdrew it: it trades promise 1 for promise 6.
- **The grant opened again after a close by hand** (358f338), which I had rejected before. It fixed about 14 late isolations. The review had a crew restore a feeder by hand with no majority, and the controllers undid each step. Withdrawn again.
- My first form of the rule for different outages only split the zone. The review energized a fault with it in 20 of 20 runs, where 4,357 random cases had found nothing.
  The second form logged the switch as open, and accepted a loss from before the switch had closed. That overloaded a feeder in 2 of 408,000 seeds (33014260, 33364020).
- `Walker.Walk` was not reentrant, and one of these rules called it from its own callback. It is now.

The total moved little. It was 10 failures in 100,000 seeds before, then 9.3, 8.7, 9.2 and 9.8 during this work, and 5.9 on the last new range. The last code fails 8.6 on the range before that, so the
gain is not established. The old cases overstate a fix's gain, since every new sweep brings causes that none had shown. Violations of promise 1 went from 5 in 304,000 seeds to 5 in 816,000.
The largest remaining class is the first row below.

## Closes that are safe in both worlds

I had treated a silent switch's position as something to guess. Some closes do not depend on it. Each row fixed the seeds that it names; together they took the failing cases that I had kept from 438 to 373.

| Counterexample | Change |
| --- | --- |
| A test across a silent switch failed, and the far side was repaired (50476, 66655). I had listed this as undecidable. | Supply it from the far side. If the switch is open, the close stops there. If it is closed, the repair explains the failure. |
| A close went unanswered, and its supply side then died too (34338639) | A failed test would have left the switch open, so a close on its supply side repeats nothing. |
| A transfer's close failed unreported, was taken not to have run, and was repeated after its controller had reported it (33017805) | The log keeps such a close until its controller answers. |
| A crew closed a tie whose radio was down, and nothing could be supplied from there (33329694) | The only switch that can supply a live segment is logged as closed. |
| An uplink delay of 0.66 s put a repair before a test that it had followed (33311943) | A controller's fastest earlier status bounds its clock. With that, a repair gets 25 ms in its favour only if one segment was tested. With several, that had repeated tests. |
| A repair followed an unanswered test by 5 s, and every clock that dated them restarted (48345) | Log time orders them. |
| A false indicator beyond a transfer's open made a located fault doubtful (33056840) | Doubt does not cross a switch whose sides lost voltage separately. |
| A crew reached a plan's last step after an unproved election, and the plan was cancelled (34397152) | A switch seen closed is closed, verified or not. **Correction:** this did not fix the seed, which still fails at 238b796. |
| A segment that a crew had opened was energized for 80 ms unseen, and stayed held (984) | Its losses are logged once all reports are in, not only with another entry. |

`fuzz` demanded the impossible in the first pair below (seed 13234). I did not excuse it by its stated cause, which would also hide a close sent needlessly to a dead controller.
The fuzzer now builds the other world for each such case, and accepts the wait only if the replicas receive the same bytes. A review planted a defect that my first form of this excused in 19 of 20 runs: a tested set
that could have been divided. The set must now be indivisible, and the load must have no other supply. A radio failure shifts the radio's random draws, so those cases cannot be proved, and still count as failures.

A change of pacing reshuffles those draws, and with them which seeds fail. The next run of seeds 1 to 100,000 gave these:

| Counterexample | Change |
| --- | --- |
| After a failover, a pickup kept the cold load of its admission, which allows for a close 2.6 s later (77425) | A status from within the logged outage bounds its length. |
| A new leader logged an outage of 0.1 s in its first step, and lost the bound on its start (32905) | It keeps that bound. |
| A crew closed a switch 9 ms after its grant had opened it, with no majority (62816) | The grant opens it again, if the close came within 500 ms of the loss. I had twice rejected this with no limit. With 3 s, it erased the evidence of closes by hand during line tests, and stranded as much as it saved. |

Later ranges, and the check on separate machines, gave these:

| Counterexample | Change |
| --- | --- |
| A false indicator flagged passage when a transfer interrupted a segment, which stayed dead as faulted | Passage at a loss that a command or a crew caused counts only with a sag. |
| One trip cut both sides of an open tie, which was taken as closed; a located fault was tested (42089649) | It must be closed, or have moved since the loss. |
| A crew closed a switch during a test, and its radio then failed. The test counted as void, and was repeated (43206771). | The segments beyond that switch join the tested set. |
| A repaired segment was inferred live across a silent recloser, which put the failed test's fault in a healthy one (43084359) | A repaired segment stays in the set. |
| An open was fenced by a reboot, and its plan failed although the retry succeeded (43079538) | Only a crew can undo an open, so without a move by hand it is retried. |

Seeds 1 to 100,000 pass, but I fixed what failed there, so they are no sample. New ranges failed 10, 7, 5.7 and 6.3 seeds in 100,000 (41000001, 42000001, 43000001, 44000001).
Seed 43214177 is not fixed: three faults, no line test and a close by hand made three outages in a row behind a silent controller, which keeps only the first and the last.
The shrunk case of 23017260 had passed only because a new leader took every cut point as leased. It is the fourth pair below.

## Two worlds that look the same

In each pair every reachable node sees the same, and the promises ask for opposite actions. Fenmark's choice is in bold. The second and third arise only if the far side has no other supply.
`TestStuckTieIsIndistinguishableFromFailedTest` plays the first pair, and requires that the replicas receive the same statuses at the same times.

| What the leader sees | World A | World B |
| --- | --- | --- |
| A close is sent, its controller falls silent, and the segment stays dead | **The test ran and failed; another would be a repeat.** | The command never ran, or the switch is stuck; promise 6 wants another path. |
| A test across a silent recloser fails, and the far side is repaired. An indicated fault lay there earlier. | **It had tripped, and the near side has a fault of its own.** | It was closed, and the repair explains the failure. |
| An open is sent to a controller that has just gone silent. A test across its switch fails, and the far side is repaired. | **It opened, and the near side has a fault of its own.** | The command never ran, and the repair explains the failure. |
| A test across a silent recloser fails, with no current unaccounted for or a near side that had just been repaired, and the far side is repaired | It tripped, and an indicator erred or the near side failed again; the retest is a repeat. | **It was closed.** That needs two faults, and the other world three. |
| A repair is reported within about 10 ms of a failed test that cannot be divided | The test came later, and found another fault. | The repair came later. **The estimated times decide.** |
| Fault current enters a segment and leaves through no switch that reports | **It holds a fault.** | A crew has closed a tie whose controller is silent, and the current left there. |
| A segment with a located fault is live for under 500 ms after a close by hand, then another fault trips | **The first fault is still there.** | It was temporary. |
| Controllers that were down through a trip return after a crew has closed onto the fault, and a second fault masks the first | The first fault was shown, and no switch without a line test may energize it. | **There was one trip.** The switch keeps only its last passage. |

## Where the contract's terms ask too much

| Case | Why Fenmark does not comply |
| --- | --- |
| A crew closes a dead tie onto a located fault while there is no majority. Promise 6 wants it open within 3 s. | After the first 500 ms of an outage, a controller does not undo a crew's move by itself. The supervisor opens it when it returns. |
| A switch opens between a fault and its trip. `isolate_s` counts from the fault, once a later close trips on it. | Nothing shows the fault until then. |
| Seed 16195102: the leader stores a close, its disk fills, and 8 ms later a second replica returns and stores it too. No majority could write at any one time, so promise 5 forbids the close. | The entry is on a majority of disks, each written after the command's timestamp. The leader cannot know of a full disk before it writes. |
