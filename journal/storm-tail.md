# What leaves healthy load dead in a storm, and why p99 misses 75 s

Unless stated, the storms here were simulated at `d5d803f5`, on seeds that no earlier work had used. The machine was overloaded, so there are fewer runs than a pooled figure needs.

## What breaks promises

| workload | runs, first seed | runs that break a promise | cause | customer-minutes | outcome |
| --- | --- | --- | --- | --- | --- |
| `hurricane` | 3, 610001 | 1 | A plan shows as applied late | | [Made rarer](bugs/lost-move-report-delays-applied.md) |
| `derecho`, 50 feeders | 12, 611001 | 1 | The same, not traced | | The same |
| `hurricane-peak`, 300 feeders | 6, 612001 | 3 | A lost mast silences the backup and its recloser: 3 incidents, 49 segments | 26,050 | Stays: [no sequence is safe](conflicts-in-the-fault-test.md#a-close-beside-a-silent-recloser) |
| | | | A wrong verdict: 1 incident, 8 segments | 6,264 | [Open](bugs/trip-after-reclose-faults-healthy-zone.md) |
| `no-line-tests` | 8, 613001 | 0 | | | |
| `protective-line-tests` | 2, 613001 | 0 | | | |
| `grid-loss`, 100 feeders, near `200c74b0` | 3, 617001 | 0 | | | |
| `soak --ordinary`, 30 feeders, real | 1, 614001 | 1 | A takeover assumes a failed line test: 2 incidents, 10 segments | | [Fixed](bugs/takeover-strands-every-outage.md) |

### A second look at the missed time limits

Nine `hurricane` storms from seed 530001, at `ec8eac45`, missed time limits on three feeders. Each was replayed at `a92f2576`, plus the change of `452fa9ce`, with only its neighbouring feeders. One of the three waits for a silent recloser.

| seed, feeder | segments | cause | replay |
| --- | --- | --- | --- |
| 530001, f6 | 7 | A lost mast silences the backup, whose recloser has three untested shots. | The same |
| 530008, f24 | 5 | [A cleared fault between silent switches](bugs/silent-segment-keeps-cleared-fault.md) | The same |
| 530006, f17 | 7 | After the last shot of a recloser, a segment with no sensor stayed `unproved` for a missing report, although both neighbours were cleared. Not traced further. | 0 of 12 seeds, and 1 of 7 at `ec8eac45`. That does not show a fix. |

Three `hurricane-peak` storms of 300 feeders from seed 530001, at `a92f2576`, missed no limit.

## The tail

The three hurricanes and twelve derechos have 7,855 samples, with a p50 of 24.2 s, a p95 of 56.7 s and a p99 of 1,655 s. Of those, 3.84% exceed 75 s, and the aim allows 1%.

A script took the plant's state 70 s after each such loss. It searched every simple path from the segment to a source, through healthy zones and operable switches, with up to three transfers, for one that passes a tester.
It knows every fault, and counts only the load of the zones on the path, plus 8%, against the feeder's rating. So it ignores branches, cold load and voltage, and **each gain is an upper bound**. A state later in the outage may differ.

| the sample is | best path to a tester | share of samples | customer-minutes | a safe way |
| --- | --- | --- | --- | --- |
| A suspect of a failed test | None | 1.25% | 89,073 | None |
| | Its own load exceeds the rating | 0.64% | 37,344 | None |
| | No path at all then | 0.32% | 7,785 | None then |
| | No transfer | 0.67% | 41,090 | The retest exists. In the three incidents examined, the tester's feeder carried other load too. Moving that first was not built. |
| | One transfer | 0.31% | 32,254 | The transfer exists. The same applies to the two examined. |
| | One transfer that reverses the tester | 0.08% | 4,113 | [Built](bugs/reversed-tester-overlooked.md) |
| | Two transfers | 0.05% | 4,232 | Not built |
| Decidable, and within its limit of 180 s | | 0.53% | 2,491 | Slow switches and radios, in series |

**Promise 1 forbids the aim.** A recloser that tests before each shot meets every fault behind it, 0.9 s after its trip, when no motor switch can have opened. Each zone behind it may hold a fault that began in that dead time,
so only a line test may energize it again. One switch in sixteen can test. With every way above built and at its bound, the first two rows alone leave 1.9% of the samples dead, and 1.1% in the hurricanes by themselves.
The samples within 75 s hold 36% of these customer-minutes.

Blocking the reclosing of such testers in a storm would avoid those tests. It was not tried: three of four faults are temporary, and each would then lock out and leave its own zone dead until a patrol.
