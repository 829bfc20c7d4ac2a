# A shot ended the hold of an operator's open

**Found by** a tester (a model), on real processes. An operator opened a motor switch in a dead time. A shot failed while it travelled, and 3.5 s after the open, automation closed the tie onto what it had cut off. That breaks promise 8. `ec8eac45` does the same.

**Cause.** The request held the dead segments at once, and left them out of its plan. Any supply ends a hold, and the shot was one. The open then held only the plan's segments.

**Fix.** The plan keeps each segment that may regain supply by itself, so no automatic close reaches it while the plan runs. The report of the open begins each hold anew, and in a sequence or a lost source suspends one on a segment that is still logged as live.

**Regression.** My first version suspended that hold after every open. A reviewer (a model) showed that a slow sensor's live reading then ended it, which released the switch, and automation closed it: 31 of 300 runs with `sense_ms` 1,500, and none now (`slow-sensor-ends-hold-of-operator-open`).
Only a reading from a sensing time after the start of any hold now proves a supply, also if it ends an outage. No test shows that rule by itself.

The reviewer's sweep of 3,000 opens around a temporary fault or a dip, with `sense_ms` of 250 to 1,500, then had seven unsafe runs. Two fail on `4c1726a6` too. A hold from the request was suspended by the reclose, and ended on readings from before the open, which released the switch.
No supply is now proved beside an operator's open until that switch's own record reaches a sensing time beyond it. All seven pass, and seeds 1,501 to 4,500 have no unsafe run (`reclose-before-operator-open-releases-switch`, `source-return-before-operator-open-releases-switch`).
If that switch falls silent just after its open, the hold lasts until it reports or is released.

The sweep has one fault on a reclosing feeder, and an operator's open at a random time in its sequence. A sixth of the runs use DNP3.

| build | radio | runs with a forbidden move |
| --- | --- | --- |
| before | reference | 56 of 400 |
| the plan keeps the segments | reference | 0 of 400 |
| the same | median 250 ms, p99 1.5 s, 15% loss | 4 of 400: a far segment reported the shot after the open |
| each hold also begins anew | the same | 0 of 500 |

**Cost.** A person's brief supply between the request and the report of the open no longer ends the hold.

**An error of the audit.** In 7 of the first 400 runs, before and after, the load stays held although the auditor expects its restoration. One was traced, and repeats under four seeds.
The request comes in a dead time at 16.24 s, with the path to the recloser closed. A plan opens a switch further up at 16.90 s, and the operator's open ends at 17.34 s, so the auditor finds that it cut nothing off.
By the [rules](../../docs/operating-rules.md#holds), an operator's open holds the load that it was to drop, so the product is right. A release restores that load. The auditor is unchanged, and the other six were not traced.

**Tests.** The cases `shot-ends-hold-of-operator-open`, `late-shot-report-ends-hold-of-operator-open` and `late-shot-loss-escapes-hold-of-operator-open` fail without the fix.
