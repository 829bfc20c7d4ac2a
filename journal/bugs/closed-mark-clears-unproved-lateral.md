# An early closed mark cleared an unproved lateral

A tester (a model) found it in the code, beside [closed-mark-erases-failed-test](closed-mark-erases-failed-test.md). A lateral with no sensor needed a line test.
A closed mark logged it as live, which removed its finding and the time of a lost test. After a dead close by the crew, a switch with no line test could energize it.

**Fix.** If only a closed mark supplies the lateral, it keeps an unproved finding while it counts as live, across compaction and model changes. A repair report ends that, and so does a supply that needs no mark.

**Exception.** Every open mark leaves an unsensed lateral unproved, since nothing observes its loss. A closed mark still ends that verdict, which `has_no_trip` identifies.
Otherwise each routine open and close would keep its feeder from being restored without a line test.

**Cost.** If a crew closes onto such a lateral without the advised repair report, its next outage waits for a line test or that report.

**Tests.** `TestEarlyClosedMarkKeepsTheNeedForALineTest`, `TestEarlyClosedMarkKeepsALostTest` and `TestLateralThatWasOpenedWithNoFaultNeedsNoLaterLineTest` in `internal/supervisor/execute`.
