# An adapter for DNP3 switchgear

## Problem

Only the simulator implemented `switchio`, whose switch delivers every change within `sense_ms`, keeps its events, and
enforces a deadline. A DNP3 device does none of that, and the adapter is one more process that can pause or die.

## Decisions

**Unknown is the absence of a lease.** The first idea was a flag in the reading. A paused adapter cannot send one, and
its controller would go on stamping an old reading with new times. So each reading says until when it is valid: the
sending of the last complete poll, less the device's report time, plus `sense_ms`. A lost link, a slow one, bad quality,
contacts between positions and a pause then need no separate handling. The cost is one reading for each poll.

**The deadline rests on the select timeout.** The device's timer starts before its answer to the select arrives. If that
arrival plus the timeout and 5% precedes the deadline, no pause or delay of the operate can make the close late.
A check just before a direct operate was rejected on paper: nothing bounds what follows the check. The cost is that a
command has 0.95 s of its 2 s to arrive with a timeout of 1 s.

**Every poll reads events and static values.** A point with no event class would otherwise keep a lease while it changed.
A static value that contradicts the events renews no lease, and on the second poll ends the history, since a device may
sample between the two parts of its response. The cost is bandwidth on serial lines; `check` measures it.

**A change that cannot be dated begins a new cabinet,** which the supervisor already handles. Dating late events by the
device's clock would keep the evidence across a lost link. It is not built: it needs a bound on that clock's steps.

**A loss of voltage, and an open that nobody asked for, wait one report time.** `switchio` promises the passage before
the loss, but a device may flag after it, and a loss with no passage clears a zone. So those changes wait for a poll that
was sent a report time later. A flag that was still latched, or came too early or too late, ends the history.
No device reports a sag, so each loss is given one: without it the loss would count as no trip's.

**A timed-out read keeps its sequence number.** The number has 4 bits, so after 16 timeouts on a delaying link an old
response would pass for a new one, and renew the lease. With the number and the sending time kept, at most two numbers
are in flight. A new process therefore takes its third poll as its first proof.

**A device that is weaker than the model disables its feeders.** Its controller reports six limitations. Taking the weaker
value of each was considered first. The model's indicator, interlock and reclosing are read in about 50 places, and
undeclared reclosing has no dead times to plan with. Dropping the switch's statuses would hide it, and leave a tag
confirmed behind it. The logged mode `disabled` needs no new state, and a mismatch arises at commissioning, not in a storm.

**One voltage sensor is enough while the switch is closed.** Each open ends the history, since the other side may then
lose its voltage unseen, even within one lease.

## What was wrong at first

- Held changes were confirmed to the device before they were saved, so a kill could lose a brief outage. The saved state
  now has a gap mark.
- `check` confirmed unsolicited events, which the adapter would then have missed. It now leaves them.
- A status point with bad quality could publish "reclosing blocked" until the lease ended. Bad quality is now no state.

## Measured

- Eight defects were planted by hand, one at a time. The tests caught six. The duplicate filter and the wait for an
  operate in flight had no test, and now have one each that fails without them.
- Fuzzing for 20 s each found nothing: 626,339 inputs for the frame parser, and 874,670 for the object parser.
- Against `dnp3-outstation` 0.8.2 on loopback, with `sense_ms` 200 and no cgo: a peak resident set of 8.6 MiB in 40 s,
  and a median round trip of 0.74 ms.

## Behind the plant

`--devices dnp3` joins the plant's switch, an outstation with latched flags and the adapter. A control carries no epoch, so
the simulated device copies the trace's labels from the controller's link. The first 400 fuzz seeds failed 38 times:

- **No grant could open a switch.** Its request lived for 1 s, and the select timeout needs 1.05 s. It now lives for 2 s.
- **A new cabinet ended the controller's process,** which a packed host cannot afford. A reset frame now boots it in place.
- **Five closes onto shown faults.** A breaker and a recloser tripped together, and each flag between them rose once, so
  the recloser's exit balanced the breaker's entry. The count rule's own `IsLatched` was tried first. It leaves the
  entries uncounted, which located faults in healthy zones. With `latched_flags`, a balanced zone is now unproved if a
  protective switch further along the flags has tripped, or cannot say. A first version also took an exit for an entry,
  and failed 31 of 200 seeds.

With that rule, 200 further seeds had no unsafe close, and 16 failed: 13 strand or delay load, two have a grant's open
that the estimate excludes, and one clears a fault (seed 1152, not traced). The auditor takes each indicator as ideal, so
it counts load that a merged flag or an ended history leaves unproved as stranded.

Three simulated storms had 60 faults in two minutes on 100 ordinary feeders, with the leader killed, at `d343ace6`. None broke a safety promise. One kept all,
with a p50 of 27.47 s against 27.36 s on native devices. Each of the others stranded one zone, of 292 and 2,222 kW: a fuse blew, and its breaker tripped 0.2 or 1.4 s
later, while the flags were still set. A flag cannot show whether the second fault passed it.

## Storms

Each storm below has 60 faults in two minutes on 100 ordinary feeders, a tail of 90 s, and a leader kill at the peak. Four of the seeds 1 to 8 stranded load, in five places:

| cause | places | fix |
| --- | --- | --- |
| A trip 3 or 4 s after a blown fuse ended the history of each switch that had flagged the fuse. The bound was the controller's window of 5 s, and not the time that protection takes. | 2 | `clearing_ms` in the point map. With the simulator's settings the bound is now 1 s. |
| A trip during the close of a tie left the zone's exit as a possible supplier, with a latched flag. | 1 | The rule for latched flags uses the tie's report, as the count did. |
| A trip 0.25 or 0.72 s after a blown fuse | 2 | None. The count can take so recent an exit for the trip's own, and a flag may have merged the entries that should balance it. |

With both fixes, 10 of the 14 new seeds 11 to 18 and 21 to 26 kept every promise. Seeds 18 and 23 had a trip 0.8 and 0.7 s after a fuse, and seed 13 is an [open lead](open-leads.md).
Seed 22 broke promise 1, by an [open of a `start` switch](start-switch-opens.md) that is now fixed. It then kept every promise too.

Two unsafe gaps in the rule for latched flags came up in the sweeps. It ignored two trips on the supply side, in a loop (seed 31111457). It also took a record that ended dead in an earlier outage for proof that a recloser had not tripped
(seed 41500687: 6 of 40 runs closed onto the fault, and now none).

| real processes, at a load average near 100 on 32 cores | `restore_s` p50 | promises |
| --- | --- | --- |
| Seed 1, packed, DNP3 | 21.44 | All kept |
| The same with native switches and `sense_ms` 40 | 21.49 | All kept |
| The same with `sense_ms` 250, which a native switch really uses up | 21.82 | All kept |
| 12 feeders and 8 faults, with 96 adapter processes | 17.70 | All kept |

An adapter process took at most 3.5 MiB of private memory, and 0.8% of a core. In simulation, p50 over DNP3 differed from the native one with `sense_ms` 40 by -372, +147 and +31 ms (seeds 11, 12 and 14).
Other plans change the samples by more than the adapter's delay, so those runs do not resolve 50 ms.

## Not built

Line tests, and a device's fault counter, which would count what a flag merges.

## Devices that behave like real ones

The simulated outstation gained `switching.dnp3`. With a collapse forced in `--ordinary --practices` (seeds from 54000001), 71 of 600 seeds
closed onto a shown fault, and then 4 of 250 after [the first fix](bugs/close-onto-bolted-fault-shows-no-voltage.md). After the later fixes, 81 of the first 458 seeds fail.
Six of them move unsafely: 54000329 has a fuse and a trip at the same instant, and fails with ideal devices too. Since fixed are [a close onto a shown fault](bugs/trip-with-no-flag-shows-on-one-side.md) (54000419),
[two opens in a first dead time](bugs/start-switch-opens-in-unreported-sequence.md) (54000290, 54000382), and [two closes onto what a person de-energized](bugs/unrelated-trip-explains-open-by-hand.md) (54000133, 54000185). 15 have a wrong estimate.
With the default draws, 384 new seeds from 54200001 gave 59 failures: one close onto a fault, since fixed, five wrong estimates, and otherwise mostly late or stranded load.
Three of those five omit a blown fuse from the outages (54200187, 54200233, 54200298; not traced). In 54200235 a fuse blew 59 ms before a trip.
With ideal devices, the release failed 66 of 600.

The six storms of seeds 541 to 546 were run twice on real processes. At a load average near 120 all missed promise 6, and seed 546 restarted 48 records.
Near 50, that seed restarted none and kept every promise, as did the release. Seed 543 fails in simulation too, with 37 violations against the release's 42. The others were not traced.

Six outstations built on opendnp3, with its default database but timed event variations, passed `check` and restored a feeder after a
lockout, both polled and unsolicited. With its default variations, which have no time, each change ends the history. Accepting such events was not built:
the filter of repeats and the rule for a flag that rises again both use the device's times.

A master can ask for a variation, though. With `request_times` in the map, each poll first reads the mapped kinds of event with their times. Six outstations of opendnp3 3.1.2 with an unchanged default database then passed `check`,
and restored a feeder after a lockout, on real processes. Without it `check` refuses them by name. It is an option because a device may lack those objects, and an unsolicited response always has the default variation.

## A second sweep

Of 388 seeds from 55000001 with `--ordinary --practices --devices dnp3`, 60 failed at `d5d803f5`. The largest groups were two trips that one flag merges, isolation with no majority, which waits on purpose,
an ended history, and the first segment behind a breaker with no indicator. No group held over a quarter.

After the first fixes 53 failed: 12 had ended, and 5 were new. The [corrected auditor](bugs/merged-flags-counted-as-stranded.md) ended five of the 12, and the product or a shifted draw the rest. Later, the product ended five more in single runs, two of them among the new ones,
and a [corrected plant](bugs/simulated-collapse-ends-at-tie.md) three. Those runs preceded the [withdrawal of three rules](bugs/early-flag-ends-adapter-history.md), which gives some of that back.

| new seeds | commit | failed | of those, only by the new check of answers | unsafe move | wrong estimate |
| --- | --- | --- | --- | --- | --- |
| 506 from 56000001 | `fcd83ad5` | 72 | at most 8 | 0 | 6 |
| 516 from 57000001 | `12167bee` | 65 | at most 4 | 0 | 6 |

In 31 of those 137 the first failure is a late isolation. Six of the 12 wrong estimates omit a blown fuse, two clear a fault behind a fuse that blew with a trip, and two [ended a hold](bugs/close-just-after-trip-ends-hold.md), which is fixed.

## A third sweep

At `4c1726a6`, 109 of the 700 seeds from 83000001 fail with `--ordinary --practices --devices dnp3`. With the fixes of [a hidden shot](bugs/hidden-shot-clears-segment-behind-manual-switch.md) and of [a trip on a bolted fault](bugs/trip-on-bolted-fault-ends-adapter-history.md), 107 do, all of them among those 109.
A seed costs about 2 CPU seconds, so no larger sweep was run. The seeds below omit their prefix 83000.

| first failure | count | what was found |
| --- | --- | --- |
| A close onto a shown fault | 1 | 470 is `latched-flag-hides-trip-beside-fuse`, with a recloser that has no controller in place of the fuse. |
| An open in a first dead time | 2 | In 257 and 576, a crew had opened a switch between the recloser and the opening switch, so no shot could pass. The audit's rule ignores that, and was left as it is. 576 fails with native switches too. |
| A shown fault is cleared | 2 | 033 is the hidden shot. In 490 a fuse blows with the trip above it, with native switches too. |
| A blown fuse is not listed | 6 | In 217, 258, 308, 487 and 656, a second fault passes the same latched flag within `sense_ms`. 389 has two hidden faults on one feeder, and is probably the same. |
| A verdict rises with no report | 1 | 556 is a lateral incident that opens late. It is not traced. |
| Isolation is late | 19 | Not examined. |
| Load is stranded or late | 69 | 19 were read. Most have two trips, a loop that a crew closed, or a switch with no indicator, and no cause has more than a few. |
| Other | 9 | Not traced: the wrong answers 287, 395, 590, 628 and 632, the silent overload 136, the unknown states of 326, and the counterexamples 241 and 362. |

Since those causes are scattered, a sweep of `--single-fault` was more useful: [one cause](bugs/trip-on-bolted-fault-ends-adapter-history.md) had most of its failures.

**A dip of the source around a fault** was played in 96 variants: three kinds of device, a fault on the trunk or behind a fuse, eight offsets from -0.4 to 1.4 s, and dips of 0.1 and 0.5 s. Eleven fail.
One, with a dip 50 ms after the fault, strands load, much as `dip-just-before-trip-faults-first-segment` does. In ten, the dip begins in the band of `trip-near-sense-time-strands-load` after a flag, so adapters end their histories.
The report then omits the dip, and in three a blown fuse is taken for one further up (`dip-near-sense-time-unlists-blown-fuse`, expected to fail). The reported loss of half of the feeders was again not reproduced.

**Real storms.** Three of the seeds 561 to 566 [stranded load](../docs/performance.md#over-dnp3). The packed layout logs no adapter, so each was repeated with a build that logged every end of a history. All three passed then, and no history ended.
In the two whose traces were read, the load was stranded at a lockout.

`hand-open-racing-command-is-not-held` and `voltage-returns-during-grant-open` were read again, and no untried fix was found.
