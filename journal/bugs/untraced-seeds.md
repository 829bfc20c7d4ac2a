# Eight wrong estimates that the fuzzer found

Seven came from `fuzz --seed 600000001 --seeds 195000` at `57aa468`, and one from seed 770047948. A test replayed the whole seeds, and five
stopped failing when the draws shifted, with no fix. So each is now a shrunk regression case, `seed-N`. They were shrunk with `bf84d1c9`.

| seed | failure | cause | outcome |
| --- | --- | --- | --- |
| 600183254 | The estimate cleared a shown fault, in 11 of 100 seeds. | [A close by hand passed for a pickup](hand-close-passes-for-pickup.md). | Fixed; 0 of 200. |
| 600172796 | The same, in 25 of 30. | The auditor. A closed manual tie formed a loop, and the tree of the trip did not cross it. The zone so lacked a segment, whose false indicator hid the fault. | The auditor is corrected; 0 of 20. |
| 600139276, 600142865, 600094875 | A restriction ended with no new observation, in at most 2 of 200. | The check. `--perturb` replayed a lost report of a stopped controller, 22 to 46 s late. That is a true observation, which no record of the trace announces. | The check now counts a replay, for that controller and for 1 s. |
| 770047948 | Admission counted a closed manual switch as open, in 49 of 200. | Not traced, since the position of such a switch is no longer inferred. | 0 of 200. |
| 600059135 | A segment that needed nothing came to need a line test, in 11 of 30. | Compaction; see below. | **Open**, as `compaction-raises-restriction`. |
| 600018359 | The same, in 1 of 60 at `bf84d1c9`. | Not traced. No event and no finding was logged at that time. | 0 of 260, which proves no fix. |

**600059135.** A silent recloser may have tripped, so a supply through it cannot reach a fault behind it, and needs no line test. The
carried finding grants that only if every retained event of the recloser shows it closed, and an earlier, repaired trip is among them.
The error is on the safe side. It stays, because the estimator that is to replace findings has no such second copy of a verdict.

## Later sweeps

Five sweeps of default seeds, on builds from before and after those fixes, failed 21 of 27,985: 75 in 100,000, against 47 for `bf84d1c9` on other
seeds. (One more failure came from a temporary check.) One failure was a late isolation, and the others were late or stranded load. None was unsafe.
Three causes are new since that release, and each has a case: `tripped-manual-recloser-counts-as-load` (two seeds),
`unfound-fault-suspects-blown-lateral` and `later-step-delays-cold-pickup`.

With `--ordinary`, less the equipment that a deployment refuses and lost sources, 27 of 3,977 seeds failed. They showed
[failed protection](failed-recloser-clears-fault-behind-it.md) and [a hidden blown fuse](trip-beyond-open-tie-hides-blown-fuse.md).
