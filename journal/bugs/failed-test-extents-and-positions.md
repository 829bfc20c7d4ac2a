# Wrong extents of failed tests, and a closed switch proved open

**Found by** `fenmark fuzz`, and traced by a model. Each row has a regression case of that name.

| case | cause | fix |
| --- | --- | --- |
| `new-cabinet-joins-two-supplies`, `late-failed-test-omits-segment` | A new cabinet takes its outage number from the log, and so can give a later supply the number of an earlier one. The start from one record and the end from the other made one long supply. That proved a closed tie open, so admission ignored it, or took a segment out of a failed test. | Both ends come from one record. |
| `silent-hand-open-widens-failed-test` | A logged extent overrode a switch's late report that it had been open. | That report wins. |
| `later-order-widens-failed-test` | An order that began after the test put its switch in doubt for the test too, so a located fault allowed another. | Only an earlier order does. |
| `silent-recloser-fails-second-sequence` | The tests that were assumed for a silent recloser in one outage stood for those of the next, which reached more. | Each outage has its own. |
| `grant-opens-across-unindicated-switch` | A grant's zone continues across a switch with no indicator, and the estimate's did not. | A later loss there allows for an open. |
| `recount-forgets-blown-recloser`, `model-change-restricts-clear-segment` | A count with wider time bounds, or dropped events, replaced the switches that must have tripped. | With no new event, missing evidence changes nothing. |

**Cost.** None seen.
