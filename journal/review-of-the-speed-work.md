# Review of the checkers' changes during the speed work

A faster system can pass its checks because a check became weaker. So a model that wrote none of the code reviewed each commit after `8cbb2449` that changes a checker,
the simulator, a metric, a regression case or an existing test, and the earlier `cac093b7` and `ddf41c38`. It found the undeclared ones from the commits' file lists.
Each must be a commit of its own, be as strict as before, and add no exemption to a safety check. The last commit covered is `152ad33a`.

## Rejected

| commit | finding | outcome |
| --- | --- | --- |
| `02f1c861` | Undeclared, and part of a fix. A new case took the name `new-cabinet-widens-failed-test`. It overwrote the passing case of a fixed bug, and marked that name as expected to fail. The old case still passes, with 6 seeds. | `0b1fa360` restores it. Every earlier case is again as at `8cbb2449`. |
| `4c3a3e61` | Part of a speed change. The stub handler of `TestFewFeedersAndEventPagesAreBuiltAtATime` now takes the slot itself, so no test shows that `GetFeeder` takes it. The real handler does. | `8c48bac4` adds that test. |
| `15f4d65c` | The comment on `Thresholds` says that the fuzzer lowers them. Only one test did, so fuzzing hardly reached admission on workers. | `58ab3754` adds the feature `small-thresholds`. Only `--with` draws it. |
| `d5a1f31b` | Undeclared, and part of a speed change. `TestBreakersOfALostGridOpenBeforeTheBacklogIsLogged` went from 1,000 feeders to 400, from 6 s to 10 s, and from the default threshold of deferral to a lowered one. It also gained an assertion. | Its earlier form still passes at `9178d380`, so the change hid no failure. That workload has since been restored, beside the new one, with no further review. |
| `198f9ee0` | The test of the auditor's bounded evaluations compares only the number of violations, on a trace with no tag, fault or loop. It still passed with the checks of closes disabled after 500 s. | `15a411c3` adds a test that fails then |

## The auditor

**The mode for a widespread loss can miss no unsafe move.** Ratings, allowances, loops, tags and closes onto faults are checked at each record and timer, against the replay's whole state.
The mode and the path cache are read only by the search for a restoring path. That search decides `restore_s`, stranded load, the restoration limit of promise 6, and avoidable minutes.

| commit | verdict | reason |
| --- | --- | --- |
| `b73d67e0`, allowances by source | as strict | It is on the path of a safety check. A close was already checked only against the allowances of its source and those of the whole utility. |
| `349d0952`, path cache | as strict | Each input of a path notifies its source or a dependency: positions, ends of cold load, forecast steps, load changes and allowances. The cache is off where less load can break a limit, under an allowance for the whole utility, and for transfers. |
| `ffcb124d`, bounded evaluations | as strict | A part of a group counts only if it has an obstacle, and a part of the load only if it rejects the path. Both then hold for the whole. A skipped recheck leaves a segment unblocked for longer, which counts against the supervisor. |
| `cefb5201`, no maps | as strict | The sum of connected load is on the path of a safety check. It still counts each component once. |
| `68d80815`, concurrent shards | as strict | The first shard still plays every record, and reports every violation. |
| `5dbbe74b`, bounded searches | as strict for every promise | The pause applies only to the replay for avoidable minutes, which can omit an outage's first second. `docs/audit.md` now says so. |
| `f58bc48e`, recent sequences | as strict | It is a safety check. Sequences are in order of their start, and it skips only those whose first dead time has ended. |

The mode's four shards can name another feasible path, as in two of the package's stories. The radio of that path selects the limit of promise 6, so on a mixed radio a late restoration
may get another limit, or none. The shards of any large storm already had this property.

What was run:

- The package's tests with `-race`, and the linter. Neither found anything in the speed work.
- A generated lost grid of 700 feeders and 116 sources, which selects the mode by itself. It had 108 planted closes onto tags, 111 onto faults, a tie between two sources, and overloaded feeders and allowances.
  Each planted tag, fault and tie was reported, as were 288 violations of ratings. All 643 safety violations equal those of a replay that searches for no path.
  `TestBoundedEvaluationsMissNoUnsafeMove` keeps this at 36 feeders.
- Every story of the package with the mode forced on. The violations are the same, apart from the named paths.

The figures of [the author's journal](audit-speed.md) were not measured again.

## Other accepted changes

These were only read, unless a run is named.

| commit | own commit | verdict |
| --- | --- | --- |
| `cac093b7` | yes | A new case that is expected to fail, with its known issue. It exempts no existing case. |
| `ddf41c38` | yes | `report_delayed` records a random delay of the radio, and no act of the equipment. The expected records are unchanged. |
| `8430ab28`, `3c3b14b9` | yes; no | The audit now sees about half of the answers of each query path. The planted stale read is still caught, by seed 1. |
| `9570fe8f` | no | The replaced test's isolated leader is now in `TestQueryNeedsAMajorityWithTheLeader`. The view check is a sound ReadIndex: a round begins after its query arrives, needs the leader and a majority in one term, and a replica publishes its term and commit index before it sends any message. |
| `0626cc1f` | yes | It adds metrics and targets. The percentiles omit breakers that never opened, so read them with `breakers_never_opened`. |
| `5d09be73` | yes | The soak's checks are unchanged. It no longer resumes a stream with no log identity, which only `internal/history` now tests. |
| `b30f69f4` | with its hook in the leader | Stricter. It runs after the results have been collected. |
| `c0a78838` | yes | Stricter: the pickup must wait for a release, and must then happen. |
| `9a241e05` | no | It removes an expected failure that no design could satisfy. Three passing tests require that no acknowledged write is lost, and an expected failure keeps the remaining loss. A witness test's added acknowledgement follows the protocol's new rule, which has its own test. |
| `15f4d65c`, admission on workers | no checker | Run: 600 fuzz seeds with every wave prepared and verified (300 from 77200001, and 300 from 77100001 with `--ordinary --practices`). All 4,703 prepared checks that were used equalled the leader's own. The five failed seeds fail in the same way at `8cbb2449`. The planted lack of a reservation is still caught. |
| `7d9bab6c`, `86e3a204`, `5931ff48`, `f88d78dc`, `48d3ba98`, `a693f7cd`, `e419834e`, `5695b59b`, `37bb17b2`, `a59cffa6`, `ac2254c7`, `6c2e369f`, `e3743b91` | mostly with their fixes | Expected failures became ordinary tests, with the same or stronger assertions. |
| `6748e16e`, `2b53b763` | no; yes | New cases with markers. The marker `K22` covers no safety failure, so that case still tests its fix. |
| `e6b57e5b`, `1e7a0eb0`, `e272e45b`, `c04b4cf8`, `8392a184`, `dc681f36`, `ce8b9dce` | with their changes | Tests follow a changed signature or count of fields. |
| `40e7ddbc`, `4f36ba30`, `0823995c`, `ab5cfbe2` | mostly with their changes | `readbench` gains measurements. |
| `c402f930` | yes | It changes the reference of the history's tests, after seed 19 of one failed. The reference was wrong: it counted a fault that begins just after a transfer's open, and none that begins just before. The comparison is still exact. |
| `58ab3754` | yes | Each feature has its own random stream, so the other draws are unchanged. |
| `6929d15a`, `dc46717a` | yes; no | Stricter: each adds an assertion. |
| `b01843c0` | yes | It removes a case that was added after `8cbb2449`, and that its author found to pass without its fix. `6b67a6b8` adds a test in its place. |
| `7518f87f`, `d9b15685`, `152ad33a` | yes | New cases that are expected to fail, with their known issues. They exempt no existing case. |
| `389e8d54`, `5767193e`, `77eeb103`, `9178d380` | with their changes | A count of fields, wrapped lines, a new story and a new fixture. No assertion is weaker. |

## A false alarm of the auditor

One of those five seeds, 77100214 of `--ordinary --practices`, reports a `forbidden_move`: a plan operates a breaker whose segment a switching order covers. It shrinks to an order, two faults and an operator's `probe_segment`.
The plan is that probe, and an order stops no operator's command. A recloser with no controller has tripped unseen between the breaker and the probed bus.
`isRequestedProbe` follows the true positions, so it does not match the request, and takes the test for an automatic one. The rule is unchanged: it errs on the strict side.
The case is `probe-beyond-tripped-manual-recloser`.
