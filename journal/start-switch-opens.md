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

An [earlier entry](local-isolation-on-ordinary-equipment.md) rejected that, because the majority can be lost between the acknowledgement and the lockout. Each shot that trips is a new loss, so that needs a lockout
with no new loss, as after a failed test, or a majority that fails within one round trip. Isolation then waits for the next leader, while protection keeps the fault dead. A second acknowledgement at the lockout would narrow that,
but one lost datagram would then start the open in the first case above.

Two smaller rules go with it. No close renews the grant of such a switch. In a network that recloses, the timeout that replaces a missing lockout now ends the grant, since a lost source announces none either.

The leader's own open trusted a segment beyond a manual tie that was recorded as live. It now needs a status from there, sampled after the loss, that shows a supply which has outlasted a shot.
If the tie is closed, the switch is then live too, and its controller refuses the open.

## Cost

| measure | before | after |
| --- | --- | --- |
| Two simulated `hurricane-peak` runs of 100 feeders, seeds 41001 and 41002: `restore_s` p50 and p90 | 28.67, 44.55 | 28.70, 44.51 |
| The same: `isolate_located_s` p99 | 8.62 | 8.64 |
| The same: avoidable customer-minutes of each run | 1.6%, 0.9% | 3.2%, 1.1% |
| Failed seeds of 500, `--ordinary --practices --devices dnp3`, from 41100000 | 62 | 64 |

In the trace of seed 41001, the leader's opens began 0.2 s after the grants' had. The three groups of feeders that were compared there had diverged through the order of faults and pickups, so two runs do not show whether
the avoidable minutes rose. The first and the last case above still leave load dead, as `K25`.

## What remains

The [guarantees](../docs/guarantees.md#known-exceptions) list three cases. Let history A be a radial feeder that locks out on a shown fault, whose boundary controllers hold grants and hear each other. Promise 6 requires the open in A.

1. B is A, but a crew closes a tie just after the open has begun. Nothing differs before that, and the switch cannot abort.
2. In A there is no majority, and the next feeder's controllers are silent. B adds a closed manual tie to that feeder, whose recloser tripped earlier and is in a dead time. The boundary senses the same trip and lockout.
3. In A there is no majority, nothing recloses, and the controllers above the zone are silent. In B the source is lost, and the zone's entry flags falsely. A DNP3 device measures no sag, so it reports the same flag and loss.

Where those other controllers do run, a wider peer protocol could tell B from A. None is built, so the last two cases can also occur then.
