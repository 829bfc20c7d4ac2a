# `admin model apply` reported a refusal, and the change committed later

Found by a tester (a model). A proxy delayed the first attempt. The retry was refused for a tag, and the first attempt committed once that tag was released.

**Cause.** The command had its own retry loop, which lacked the client's cancellation of earlier attempts.

**Fix.** The Go client also serves the `ModelService`, and the command uses it.

**Cost.** None.

**Test.** `TestRefusedModelChangeDoesNotCommitWhenItsFirstAttemptArrives` in `internal/console`.
