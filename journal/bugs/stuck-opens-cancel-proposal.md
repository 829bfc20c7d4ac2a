# Retries of two stuck opens cancelled an advisory proposal

- **Found by** a tester (a model) on real processes.
- **Symptom.** Two switches in series are stuck beside a fault. An automatic tie lies between them and the first working switch, and an advisory tie beyond that.
  The proposal to close the advisory tie had a new id every 1 to 2 s, so all ten approvals in 60 s were refused.
- **Cause.** The automatic pass counted each retried open as done, and assigned the load to the automatic tie. Only the [pass for approvals](stuck-open-changes-proposed-version.md) counted a stuck switch as closed.
- **Fix.** In an area that borders an advisory feeder, both passes do.
- **Cost.** There, a close behind a stuck switch is planned only once the retried open has been read back.
- **Test.** `TestRetriesOfStuckOpensKeepTheProposalBesideAnAutomaticTie`, and `TestRetriesOfIsolatingOpensKeepTheProposedPlan`, in `internal/supervisor/execute`.
