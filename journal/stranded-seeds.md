# Which fuzz seeds still strand load

The goals are 20 failures in 100,000 default seeds, and 0.5% with `--ordinary --practices`. **The second is not met, and the first was not measured at that size.**

| commit | seeds | failed | stranded or late |
| --- | --- | --- | --- |
| `d5d803f5` | 1,500 from 5800001, `--ordinary --practices` | 43 | 34 |
| `4c6a9934` | the same | 35 | 28 |
| `90de420f` | 700 from 5802001, `--ordinary --practices` | 13, without `wrong_answer` | 12 |
| `90de420f` | about 2,300 default seeds from 5810001 | 6, of which 5 in the new check of answers | 0 |

Of the six fewer stranded seeds, **five come from a [corrected check](bugs/undirected-flags-in-loop.md), and one from the [product](bugs/order-tie-leaves-zone-unproved.md).** No seed began to fail.
The other fixes of that time came from regression cases and testers, and change none of these seeds.

## Causes

A model shrank 45 stranded or late seeds, and read the traces of about 35. No cause has more than a fifth of them.

| cause | seeds | state |
| --- | --- | --- |
| A loop that a crew closed trips at both ends, with undirected indicators or none | 5800050, 5800203, 5802015, and the five above | The readings leave the segment open, but it is listed as `faulted`. The auditor excuses only a flag that one of the two trips passed. |
| A switch with no indicator trips, and other protection lies beyond the next flag | 5800045, 5800988, 5801462, 5802403 | `trip-without-indicator-strands-zone`. In the first, an indicator above the tripped switch counted one passage, which the count rule does not read. |
| A mark that is stale, or an open mark with a suspect beyond it | 5800273, 5800543, 5800888, 5802073 | `stale-mark-strands-load`, `late-open-mark-needs-needless-attestation` |
| An open order | 5800668, 5800947, 5801134, 5802285 | One is fixed. The others reserve load, or join zones that had two faults, or a fault and a lost source. |
| A battery that empties within seconds of an outage | 5800534, 5801271, 5801404 | In the last, each retest empties the tie's battery before its close. |
| A closed mark extends earlier failed tests to another feeder | 5801237 | No case |
| A later trip that bypasses a doubtful segment does not clear it | 5800521 | No case |

Most of the rest need a move by hand with no mark, or several failures at once. The first two causes are waits that the auditor would have to derive as undecidable, with two added faults.
