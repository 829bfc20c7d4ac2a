# Who opens a switch that cannot abort

## Problem

A `start` switch completes an open whatever happens during its travel. Five fuzzed cases brought one voltage or fault current meanwhile.

| case | what returned the voltage | unsafe runs of 40, before | after |
| --- | --- | --- | --- |
| `hand-close-ends-grant-open-live` | A crew's close, just after its early mark had locked the breaker out | 12 | 0 |
| `false-flag-opens-start-switch-live` | A lost source. A false flag had made the loss look like a fault. | 39 | 0 |
| `grant-open-ends-live-in-loop` | The far recloser of an unmarked loop | 40 | 0 |
| `hand-close-renews-start-grant` | The leader's close of a tie. A close by hand had renewed the grant after its denial. | 14 | 0 |
| `command-opens-start-switch-in-loop` | The far breaker of an unmarked loop, whose report was in flight | 30 | 0 |

The first four are opens by a grant. In each, the leader knew more than the peers: the mark, the source, the far sequence, or its own close.

## Options

| option | outcome |
| --- | --- |
| One rule for each case: a loop's block waits for the revocation, and a grant needs a reported trip | Not built. It leaves the unmarked loop, and every further source of voltage needs another rule. |
| No grant for `start` switches | Not built. An ordinary fleet would never isolate without a majority. |
| No grant on a feeder with a manual tie | Not built. Most real feeders have one, and a transfer carries the hazard to feeders that have none. |
| Peers across manual ties | Not built. Every switch of the dead section needs the answer, which takes a new protocol. |
| **The grant acts only if no leader has committed the loss within 1.5 s** | Chosen. It needs no new message, since the leader already acknowledges committed events. |

An [earlier entry](local-isolation-on-ordinary-equipment.md) rejected that, because the majority can be lost between the acknowledgement and the lockout. The first version accepted this, since each shot that trips is a new loss.
A review by a model showed that a recloser with a line test makes none, so that a majority which failed anywhere in its sequence left the fault unisolated in 10 of 10 runs. An old acknowledgement is now renewed at the lockout: 0 of 20.
A majority that fails 0.3 s after the trip still does so in 4 of 20 (`majority-lost-after-trip-delays-isolation`).

Two smaller rules go with it. No close renews the grant of such a switch. In a network that recloses, the timeout that replaces a missing lockout now ends the grant, since a lost source announces none either.

The leader's own open trusted a segment beyond a manual tie that was recorded as live. It now needs a status from there, sampled after the loss, that shows a supply which has outlasted a shot.
If the tie is closed, the switch is then live too, and its controller refuses the open.
The review found that a crew could still close that tie between the status and the command (19 of 20 runs). So the controller refuses an open after a loss that the leader had not logged, as it already did for a close: 0 of 20.
A command whose first copy is lost can still pass, if its repeat acknowledges a loss that preceded its stamp.

A [DNP3 storm](dnp3-adapter.md#storms) with no crew showed another gap (seed 22). A recloser completed its close after the one above it had tripped. The leader checked that the upper one had reported since the last change of the
faulted segment, which had been dead for 6 s, and opened its `start` switch before the next shot. The check now covers each dead segment of the supply path: 19 of 24 runs were unsafe, and now none (`trip-above-closing-recloser`).

## Cost

| measure | before | first version | with both review fixes |
| --- | --- | --- | --- |
| Two simulated `hurricane-peak` runs of 100 feeders, seeds 41001 and 41002: `restore_s` p50 and p90 | 28.67, 44.55 | 28.70, 44.51 | 28.81, 44.72 |
| The same: `isolate_located_s` p99 | 8.62 | 8.64 | 8.63 |
| The same: avoidable customer-minutes of each run | 1.6%, 0.9% | 3.2%, 1.1% | 1.5%, 0.9% |
| The same: moves that expired and were repeated | 3 | 0 | 34 |
| Failed seeds of 500, `--ordinary --practices --devices dnp3`, from 41100000 | 62 | 64 | 55, with other fixes |

In one trace, the leader's opens began 0.2 s after the grants' had. The avoidable minutes vary with the order of faults and pickups, which any change of timing alters.
The first and the last case above still leave load dead, as `K25`.

## What remains

Let history A be a radial feeder that locks out on a shown fault, whose boundary controllers hold grants and hear each other. Promise 6 requires the open in A.

1. B is A, but a crew closes a tie just after the open has begun. Nothing differs before that, and the switch cannot abort. This is a [limit](../docs/guarantees.md#known-exceptions).
2. In A there is no majority, and the next feeder's controllers are silent. B adds a closed manual tie to that feeder, whose recloser tripped earlier and is in a dead time. The boundary senses the same trip and lockout.
3. In A there is no majority, nothing recloses, and the controllers above the zone are silent. In B the source is lost, and the zone's entry flags falsely. A DNP3 device measures no sag, so it reports the same flag and loss.

The last two were first listed as limits too. The review pointed out that they need that silence: where those controllers run, a wider peer protocol could tell B from A. None is built, so they are the known issue
`voltage-returns-during-grant-open`.

A sweep then found case 2 over DNP3, with a remote tie that a crew had closed (seed 41500701, `hand-closed-loop-without-majority`). Only a wait for the longest sequence excludes every loop, and it breaks promise 6 in every
network that recloses and has no majority. An isolation with no majority restores nobody, so switches with `latched_flags` now take that wait; every device behind an adapter has them. The unsafe runs fell from 8 of 8 to 0 of 8.
Late isolation with no majority rose from 4 of 800 DNP3 seeds to 15 of 800 others (`adapter-isolation-awaits-sequence`). A native `start` switch, which only the simulator implements, keeps the 3 s and the hazard.
