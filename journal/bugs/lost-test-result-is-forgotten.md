# A line test whose result was lost with its cabinet was forgotten

Found by a developer (a model), through a test that failed in about 1 of 50 runs: `TestEarlierReleaseLogIsBackedUpOffline`.
Its fixture has two closes under way, and the switches of release `238b796` resume with new cabinets. The rare result, `unreported_line_test`, was the safe one.

**How it showed.** A close fails its line test, and the cabinet is replaced before it reports. After a restart of the leader, a switch with no line test could close onto that fault.

**Cause.** The leader assumed a failed test only while it counted the controller as silent. If the new cabinet answered first, the command ended with no record.

**Fix.** A close that ends with an unknown result, and whose events are lost, also counts as a failed test.

That showed a second bug: a repair report did not count until the command's longest possible lifetime had passed, which is 10 s for a command of log format 1. A status that ends the command now also ends that wait.

**Cost.** Such segments wait for a patrol and a repair report.

**Tests.** `TestCloseWithLostResultCountsAsFailedTest`. The upgrade tests expected the unsafe result for `238b796`. They now expect both segments to stay dead until their repair reports, and then to be restored as before.
