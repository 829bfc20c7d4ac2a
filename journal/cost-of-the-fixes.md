# What the fixes since the release cost

This compares `2cc3aac0` with `ec8eac45`. Each commit audited its own runs, and the later audit is stricter. The two differ by hundreds of changes, so no single one is measured.

## Simulated storms

`fenmark bench WORKLOAD --mode simulate --seed 530001`, with 12 runs of `hurricane` and 3 of `ice-days`.

| | `hurricane`, `ec8eac45` | `2cc3aac0` | `ice-days`, `ec8eac45` | `2cc3aac0` |
| --- | --- | --- | --- | --- |
| `restore_s` p50 / p90 / p99 | 27.8 / 43.4 / 2,818 | 28.0 / 43.2 / **3,202** | 25.5 / 44.1 / 11,030 | **26.6 / 49.1** / 11,030 |
| avoidable customer-minutes | 1.35% | 1.36% | 7.2% | 6.1% |
| stranded kW in the mean run; of which undecidable | 3,858; 3,700 | **4,064**; 3,965 | 0 | 0 |
| runs with a violation; violations | 3; 19 | 2; 12 | 0 | **1; 5** |
| safety violations | 0 | 0 | 0 | 0 |
| operators' writes in the trace of a run | 0 | 0 | 53 | 53 |

These storms have no orders or tags, and their operators release no hold. So they show little of the cost of the waits for an attestation, the new holds, and the blocks beyond a tag's ties. Each bug's entry states that cost.
The rise of the hurricanes' p99 and the five late segments of `ice-days` are not traced.

## The blackout

`fenmark bench blackout --runs 1 --seed 910277`, alternately, in the order of each table. No run had a safety violation or a needless election.

The first machine had 32 cores, and a few of them ran a simulation during the first run.

| commit | `restore_s` p50, p99 | violations | a query's p99, ms | the leader's cores, MiB |
| --- | --- | --- | --- | --- |
| `2cc3aac0` | 5.3, 21.0 | 0 | 22 | 2.8, 2,469 |
| `ec8eac45` | 10.7, 35.1 | 293 | 363 | 2.8, 2,336 |
| `2cc3aac0` | 6.4, 26.2 | 0 | 21 | 3.0, 2,662 |

The second was a virtual machine of 32 cores, which waited for its host for the stated CPU time, in runs of 153 to 188 s.

| commit | CPU wait, s | `restore_s` p50, p99 | violations | first close after the kill, s |
| --- | --- | --- | --- | --- |
| `ec8eac45` | 142 | 11.2, 35.0 | 567 | 0.7 |
| `2cc3aac0` | 196 | 8.4, 31.2 | 8 | 0.7 |
| `ec8eac45` | 1,195 | 14.8, 66.0 | 4,418 | 0.8 |
| `2cc3aac0` | 1,585 | **65.0, 85.8** | **25,897** | **52.4** |
| `ec8eac45` | 1,446 | 36.8, 79.8 | 10,436 | 1.8 |
| `2cc3aac0` | 521 | 13.0, 34.3 | 121 | 2.1 |

**The p99 is above the 16 to 17 s of [`3901b624`](leader-against-the-release.md),** although the release was slower here too. That commit did not run beside these, so a regression is neither shown nor excluded.
A simulated blackout of 1,000 faults on 600 feeders took 64 s of CPU at `d5d803f5`, 52 s at `4c1726a6` and 57 s at `2cc3aac0`, in one run each on a loaded machine.
