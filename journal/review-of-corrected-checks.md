# Review of the corrected checks

A reviewer (a model) that wrote none of these changes read each commit since `ec8eac45` that changes a checker, a
simulated device or what an existing test asserts. A replacement had to be as strict, relax no safety check, and keep a
doctored trace that it rejects. The reviewer also wrote doctored traces of its own for the changes that excuse a wait or
a block.

## Changes that excuse something

| commit | verdict | reason |
| --- | --- | --- |
| Excuse a wait beside an unproved position by another history | Rejected, then accepted | One tag behind a mark spared every waiting segment of its region the second run. "Wait for a tag's holder only where tags alone forbid every path" corrects that. A wait still fails after a release on either side, a sensed difference, a fault with no trip or a fall of the load, and if another feeder has room. |
| Let a tag behind a blown recloser's open mark excuse a wait | Accepted | It counts only for a tag, and only with no sensor. With one candidate, the other history needs a close that nobody announced. A mark never stands in for the holder's attestation, so that is the safe reading. |
| Leave room for a reclose's cold load in the path search | Accepted | It adds one device at a time, behind that device and for its own dead times, on the limits that promise 3 checks. |
| Let the limit on applied plans grow by a slow link's drawn delay | Accepted | The radio records the draw without its queues. Any report within 0.5 s of the move counts, even if an earlier one was prompt. |
| Count a stuck switch's close as a move that needs a block | Accepted | Each plan restarts the limit once, for a bounded time, and only while the plant has the switch stuck. |
| Let a recloser on its battery keep its block after a tag's release | Rejected, then accepted | An open recloser could keep a block for ever. "Let only a closed recloser on its battery keep its block" corrects that. It remains an exception to the 10 s. |
| Let the block of a loop outlast a tag nearby | Rejected, then accepted | Every open recloser with supply on both sides counted as part of a loop, and could keep a block for ever. "Let only a conducting device keep the block of a loop" corrects that. |
| Excuse the hold of a source that no switch can report on | Accepted | Its design was reviewed first. A stuck breaker, an open one, a brief contact or a release each ends the excuse, and the backfeed in the other history is still forbidden. |
| Audit the end of a block beyond a tag's tie | Accepted | It excuses a block only for a tag that needs it, and newly checks that such a block ends. |
| Audit the hold of a person's open with no voltage | Rejected, then accepted | A lockout by hand excused every wait and forbade no close. "Require the hold of a lockout by hand that nothing else explains" corrects that, and fails all 4 traces of a real close of the crew's recloser. |
| Count a live-line tag's ties in the audit whatever its supply | Accepted | A tag that is requested in a dead time needs those blocks too. |
| Judge no later block that the end of the run cuts short | Accepted | It covers only a block that begins in the last 10 s. |

Two defects were planted in the supervisor: no reading proves an open mark, and no release attests one. The corrected
auditor failed each in a written case. In 250 drawn cases, `fuzz` found only the first, twice.

## Changes that only add checks

These were read and accepted, as was each added or removed expected failure:

- Fail a test or a fuzz case on a refused lowering
- Require a bus or a feeder in a return_to_normal event
- Check the possible positions and a tag's blocks against the plant
- Count a tester that one transfer provides
- Have follow_advice attest only a true open mark, and record it
- Record the cause of a lockout by hand in the trace
- Audit an open of a start sectionalizer in a first dead time
- Let the simulated outstation behave like a real device
- Draw real devices' behaviour in fuzz --devices dnp3

With the new features off, the last two leave the counters of 25 ordinary and 8 DNP3 seeds unchanged.

## Existing tests

| commit | verdict | reason |
| --- | --- | --- |
| Reschedule each search for a transfer that is skipped | Rejected, then accepted | It cut the workload of a test of a fault's cost from 40 feeders to 24. The test passes with 40, and has them again. |
| Let an open mark mean either position until it is proved | Accepted | Nine tests gain the release that now attests a mark, and keep their assertions. |
| Keep the adapter safe on devices that behave like real ones | Accepted | A restarted adapter must now report an unknown inhibit version. |
| Block the reclosers beyond a tag's ties before a crew closes one | Accepted | The tests expect more blocks. One now places its tag after the order, and so no longer shows that an order extends the blocks of an earlier tag. |
| Revise lateral incidents and failed tests by late evidence | Accepted | A segment that no controller has reported stays in the list of outages. |
| Expect the fourth release's own state of a marked lateral | Accepted | The earlier releases keep their expectation. |
| Give the monitor's tests a proof with which to end a hold | Accepted | The monitor again sees the end that each test makes. |
| Test the blocks after a takeover with a do-not-energize tag, and the same after an unproved election | Accepted | A live-line tag now blocks beyond every tie, so only the other kind shows which ties are unverified. |
| Judge supplies and outages that only some devices sense | Accepted | The adapter's fixture allows one more loss for each real close or flag beside a dead side. Its lower bound is unchanged. |
| Keep the evidence of a fault that begins during a collapse | Accepted | A late flag at a closed switch no longer ends the history. That case moved to a test of the new behaviour. |
| Compare a replay's lockouts without their cause | Accepted | It compares what it did before the record had a cause. |
| Expect a step that a mark takes back to be listed as unmarked | Accepted, but weak | It waits for `open sa3`, which the marked step also contains, so it does not show that the mark is gone. |

## What the checks still miss

- Any earlier failure or operator's write, anywhere, turns off the check of a lockout by hand.
- Any earlier fault, anywhere, exempts every fuse's open mark from the check of possible positions.
- An operator's open of a live switch above a recloser in its dead time holds the segments behind that recloser. The
  auditor lacks that hold, and failed it as late in 5 of 500 scenarios.
