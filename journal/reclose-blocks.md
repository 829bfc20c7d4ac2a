# Reclosing in the supervisor and the controller

The plant and the auditor knew reclosing, and the product did not. With reclosing, start interlocks, live-line tags and slow radios drawn, 28 of 400 fuzz seeds broke promise 1: tags were confirmed with a shot still to come, and closes were admitted against one. The estimator is about to be replaced, so the work stays outside it.

## Decisions

**A block is a fenced command, and only its result confirms it.** Trusting a status that says "blocked" is wrong. An unblock from an earlier tag can still be in the switch after its controller has rebooted, and the status then shows the old state. `spec/reclose.pml` finds that with two commands. Each new tag therefore costs one command for each recloser above it.

The block has its own record beside the pending move. Sharing the move's field would have been less code, but its readers take a command that is no close for an open. A switch has one of the two at a time, so they share the epoch, the retries and the expiry.

A block stays while its tag has no supply. Dropping it at the lockout would leave a close by hand unprotected. A block that was already set is not ended, since a person may have set it. The price is that a block whose log entry is lost stays too.

**An open switch in a sequence is in doubt.** One term in `IsInDoubt` gave that to admission, tags and plans. The estimator needed it too: 86 of 400 seeds failed its comparison with the plant until the shot was presented to it as a close in doubt. Neighbours prove a silent recloser open only after a whole sequence with no voltage.

**The lockout reaches the grants by relay.** Naming the upstream reclosers in each grant would tie grants to the topology, and need new peer keys at each reconfiguration. A timeout alone takes over 20 s on an ordinary feeder, against a limit of 3. So each switch on the fault's path passes one bit to its next segment, and the timeout covers a silent relay. The flag that asks for this is set for the whole network. A feeder with no reclosing in a mixed network therefore depends on the relay too, while there is no majority.

**A close with no line test blocks reclosing first.** With three dead times, one close onto a hidden fault is four energizations, and the limit is three. Blocking after the trip would cost no time, but fails with the radio. The block costs a round trip: on one derecho of 20 feeders, the longest `outage_s` rose from 63.0 to 65.0 s, and no other figure that the summary prints moved by more than 0.1 s. Such a block can overlap the 10 s after a tag's release, which the audit would report. No seed has shown that.

**The command carries its lifetime.** A controller needs no setting, and an old one refuses the longer form. At 2 s each way and a lifetime of 6 s, four faults on ten feeders were restored within 8.6 s.

## A plan that was applied without its open

A silent switch was inferred open 17 ms after its breaker closed. The first guess, a late sensor, was wrong: the estimator proved a delay of 2.03 s between two simultaneous changes, so its constraints were contradictory. Failed shots have no epoch, so two of them were merged into one test, with the cabinet time of the second and the log time of the first. Each is now a test of its own.

## What `fuzz --ordinary` still shows

With everything drawn, 513 of 1,500 seeds fail. To separate the causes, seeds 1001 to 1300 were run with reclosing, start interlocks, temporary faults, live-line tags, radios by substation and sites, plus one more feature:

| added feature | failed of 300 | promise 1 | promise 3 | promise 6 | wrong estimate |
| --- | --- | --- | --- | --- | --- |
| none | 14 | 0 | 1 | 5 | 2 |
| indicator kinds | 76 | 42 | 1 | 13 | 61 |
| lost sources | 34 | 0 | 1 | 6 | 23 |
| failed protection | 15 | 0 | 1 | 5 | 2 |
| batteries | 13 | 0 | 1 | 5 | 1 |
| fuses | 10 | 0 | 1 | 2 | 2 |

By cause, most frequent first:

1. **Undirected and absent indicators** are read as directional, by the estimator and by grants. This gives closes onto shown faults, and late isolation with no majority (`undirected-flag-misplaces-fault`).
2. **The estimator takes a source as always live.** It infers a silent breaker open if no other breaker has reported the loss (`lost-source-opens-silent-breaker`). The fuzzer's own comparison lacks lost sources too, and reports dead segments as wrong.
3. **Each reclose counts as a supply that tripped.** After three, the healthy segments are unproved, and stay dead with no line test (`recloses-leave-healthy-load-unproved`). Earlier, switching in the dead times hid this. On the derecho, needless operations fell from 59 to 0, violations of safety promises from 22 to 2, and faults energized from 16 to 2. But the restored load fell from 51.0 to 42.4 MW, and the five stranded segments that were examined were all unproved.
4. **Fuse saving.** A trip for a fault behind a fuse clears that lateral (`fuse-saving-trip-clears-lateral-fault`).
5. **Failed shots in the fuzzer's comparison.** It matches a test by its epoch, so it compares each shot with every other of that switch. The ten seeds of 800 that report a failed test's extent were not traced further.
6. **Cold load after a reclose.** Admission does not reserve it for the live load of a backup. It shows with a `ramp_s` of 0 (`reclose-adds-cold-load-to-a-pickup`).
7. **A tag that races a loss of its source** is confirmed before the loss is reported (`tag-races-source-loss`). Waiting for a fresh status would delay every tag on a live segment.
8. **Start interlocks.** One seed had a grant's open end live. One had an open by grant that the estimate excluded.

An operator's open in a dead time holds the switch although nothing moves. The audit knows no such hold, and counts its load as stranded.

## Later

The list above is of that time. [The next entry](local-isolation-on-ordinary-equipment.md) covers indicators, start interlocks, batteries and cold load.
