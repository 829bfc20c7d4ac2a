# A closed mark erased a located fault

Found by a tester, a model. A faulted lateral with no sensor was isolated by a manual switch, which was then marked closed before its close. The lateral left the list of outages. After the crew's dead close, **automation closed onto the fault**.

**Cause.** The mark made the lateral live by derivation, and a live segment loses its carried finding.

**Fix.** A segment with no sensor derives no supply while its finding stands. Only a repair report, or a lasting supply through unmoved switches, ends that.

**Cost.** Such a lateral stays listed after a real close, until its repair is reported.

**Test.** `TestClosedMarkKeepsALocatedFault` in `internal/supervisor/execute`.
