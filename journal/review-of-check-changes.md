# Review of changes to the checks

A model that wrote none of them read the changes after `7261083` to the auditor, the truth monitor, the fuzzer, the soak test, the simulator and existing tests.
An exemption needs a time limit, and may not rest on the leader's log. A replaced test must be as strict. A verdict rests on reading, unless it names a test.

## Too loose

| commit | what passed wrongly | correction |
| --- | --- | --- |
| `4a22fe6`, `b268d41` | After a wrong mark, the leader could ignore its correction, or the switch's own reports, until the switch moved. | The exemption ends 15 s after either. `TestContraryMarkIsExemptOnlyUntilItsCorrectionIsDue` |
| `e7399eb` | Only the strictest part of a divided segment was compared, so a split could clear the other part of a suspect. | Each bus is compared. `TestModelChangeClearsNoPartOfASuspect` |
| `7bc4263` | A logged heartbeat of any switch suspended the comparison of all suspects for 5 s. | Open: it should excuse only its own step. |
| `8eb5792` | The tolerance grew from 0.1% to 0.4% for feeders too, although only sources need it. | Feeders have 0.1% again. That test still has no load on the source's bus. |

## Accepted, with a remaining gap

| commit | why it is right | gap |
| --- | --- | --- |
| `f18501d`, `e795a74` | Nothing senses a fault whose supply an open cuts before the trip. The plant alone times trips, and 3.1 s from the next supply still fails. | Promise 6 counts from the fault, so this departs from its letter. `isolate_s` still has the whole time. |
| `f8cbe65` | Admission must allow for cold load up to a command's expiry, so it must refuse that retest. | The plant confirms the counterexample to the untested close, but not the overload. That uses the 2% margin of a blocked path. |
| `67cfb95` | Promise 3 and blocked paths are defined at the forecast load. The change needs reverse flow and unforecast load. | It has no doctored trace. |
| `a1bc006` | A patrol says nothing about a later trip. | It has no doctored trace. |
| `307440e`, `fd63caa` | A controller outside the compared part, or outside the model, cannot report on it. | The sensors come from the leader's model, not from the scenario's edits. Only the first part's supply and hold are compared. |
| `a0bfc32` | Exemptions now come from the trace, and end. | They end after 15 s of contact, where a report is due after 5 s. An unanswered mark never expires. The comparison of suspects still learns of observations from the leader's log. |
| `83bc7a3` | An unanswered request no longer excuses an automatic close. | If the API gave an unanswered operator's open an automatic purpose, the auditor would require no hold. |
| `70a688e` | Returns and approvals cover only their own lists. | A repair's return counts from its first answer, however late. |
| `564f459` | One failure no longer hides another. | A marker covers every delay and stranded segment of its case, and any safety failure of a kind that it names. |
| `5b801f3` | It adds procedures, compactions and damaged disks. | The final sweep counts only switches with a controller, as promise 7 does. |
| `090d430` | Four tests keep their assertions. | They now need the field, since a revocation with a replica down needs witnesses. |
| `fc2f084` | Both halves still refuse the revoked token. | It no longer expects "has witnessed entry" in `status`. |
| `1749a2a` | Both markers name real, open bugs. | `seed-200029307` was an ordinary case, and its marker covers any `wrong_estimate`. |

## Right

| commit | reason |
| --- | --- |
| `1ed35b8`, `deploy/upgrade_test.go` | A new cabinet cannot answer for its line test, and promise 1 counts an unanswered one. The test expects the exact cause, reports the repairs, and then makes every earlier assertion. |
| The exception for witnesses in `docs/guarantees.md` | Losing no write requires those quorums. It affects only time limits and refusals, and the auditor's rule on witnesses is unchanged. `empty-witnesses-block-recovery` still counts as a failure. |
| `cd8ce47` | Promise 3 blames closes. The source's rating is still checked, and so are its other feeders if it has an impedance. |
| `9eca2f4` | Promise 8 holds what cannot be ordered. Both trips must lie within the sensing window, and a trace outside it fails. |
| `115d45d` | Both histories play 10 microseconds longer, and are compared as before. |
| `b983124`, `206fffe`, `37b6b14`, `f51c7fb` | Each audits promise 8 more strictly. |
| `2e3d978`, `83fdc2c`, `20e81a5`, `ac423f3`, `28b4579`, `15365df`, `4b8adb7`, `67a74f1` | They add or move draws, trace fields and simulator settings. |
| `208c254` | It only adds oracle seeds and a pair of indistinguishable histories. |
| `3c634ca` | An unmarked close that is undone leaves no observation, so it starts no hold. The test also gains a check for unlisted outages. |
| `31270f3`, `da72a48`, `2941b91`, `f4202c3`, `e4fdaf2`, `31072cf`, `bb107ce`, `9098ee2`, `7544822`, `55d9b41`, `90ff2a5` | Fixtures and expectations follow the fixed behaviour, with assertions as strict. So do the field counts in `migrate_test.go`. |
| `e2650d9`, `f7d075c`, `ebc24c8`, `44ba9ef`, `574dd38`, `2b2995d`, `7993d93`, `4ca4255` | Each marker came with a new case. |
