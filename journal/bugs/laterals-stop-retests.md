# Laterals and manual switches stopped the search for a fault

- **Found by** sorting the violations of promise 6 in storms, and the third by a tester, a model, too. Each left healthy suspects of a failed line test dead until a patrol.
- **Why it was missed.** The audit labels such load `untested_suspect`, which had been read as the price of refusing an untested close. It gives that label only where a test from upstream could decide the load.

| cause | fix | test |
| --- | --- | --- |
| A dead lateral behind the testing switch read as a lost supply. | Only the trunk must be live. Admission still checks the lateral. | `TestRetestInterruptsABackupThatHasABlownFuse` |
| The check before a retest sought the supply path through closed switches, and the joints are still open then. So a suspect's blown fuse was not on the path. | The fuse of an ordinary lateral is on every path through its trunk. | `TestRetestReachesASuspectThatHasABlownFuse` |
| Testers were sought only at the suspects' own switches. After a report of the trunk alone, or behind empty batteries, those have no joint. | They are sought around the suspects' enclosure. | `TestRetestReachesASuspectLateralThroughItsRepairedTrunk` |
| To avoid repeating a test, the planner left out the set's last segment. If only a manual switch separated that one, the whole zone at the tester went with it. | It leaves out the last one behind an operable switch. | `TestSearchCutsOffTheLastSuspectThatAnOperableSwitchSeparates` |

Transfers and returns to normal already passed a blown fuse, and now have tests for that.
