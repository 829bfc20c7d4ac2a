# A cancelled write was reported as committed and in effect

Found by a tester (a model). With a replica and the field down, a refused open printed that text, with the version of its cancellation.

**Cause.** The refusal for an unacknowledged write did not distinguish a cancellation.

**Fix.** It says that no write has taken effect, and sets no `committed_version`. The client keeps the first refusal's next action.

**Cost.** None.

**Test.** `TestUnacknowledgedCancellationIsNotReportedAsAWrite` in `internal/replica`.
