# A restriction changed with no observation

Found by `fuzz`, in the default seed 61172112, and in 42002834 and 90001105 of `--ordinary --practices`. A dead segment stopped needing a line test or a repair report, with no new event. There were four causes.

| Case | Cause | Fix |
| --- | --- | --- |
| `restriction-falls-without-observation` | A late closed mark extended a failed test to a segment that lost its supply between the test's release and the test. "Live after the release" exonerated it whenever a heartbeat's time bound showed that order. That proof holds only for admitted segments. | Beyond a close by hand that cannot be ordered, the supply must outlast the test itself. |
| The same | An open there raced the test, so each heartbeat could add or drop the segments behind it. | Time bounds narrow no logged extent beyond such a close. |
| `election-narrows-restriction` | A new leader counted again with other time bounds, and limited the restriction to the supplies that avoid one recloser. | Only a new event adds such a limit. |
| `assumed-supply-voids-assumed-shots` | The shots that a silent recloser may have failed were void once their first segment had counted as live for a while, with no sensor in contact. | Each reached segment needs its own proof. |

**Failed attempts.** The first fix alone left 7 of 82 runs failing. Telling the admitted segments by the test's logged list left 46 of 62, since that list grows with the extent.

The stricter proof then expired with age in 1 of 31 runs of `mark-during-unanswered-test`, and 4 of 31 of `closed-mark-locates-neighbours-fault`. So it is now logged as soon as it holds, also for the live side beyond such a close.

A fifth cause is the case `new-tester-cabinet-unlocates-fault`: the tester's clock orders a close by hand against its test, and a new cabinet loses that order while the closed switch is silent. The wider set is no longer one zone.
`keepLocatedFaults` now imposes the verdict that the test had given. The case failed in 8 of 11 runs, and now in none.

**Cost.** A segment beyond a late closed mark needs a line test even if a late report shows that it was cut off before the failed one.

**Tests.** The three cases. They failed in 5 of 22, 7 of 22 and 2 of 24 runs, and now in none of 122, 62 and 48.
