# A proposal alternated between two equal ties

- **Found by** a tester (a model) on real processes.
- **Symptom.** With two equal advisory ties, the proposal's version changed two to seven times in 65 s with no change in the network, which invalidated approvals.
- **Cause.** Each round planned without regard to the existing proposal, and inputs such as the measured round trip vary.
- **Fix.** If the best plan moves a switch that has no logged step, `planForApproval` plans again with the logged switches only.
  It keeps that plan unless it restores less weight or fewer segments, closes more ties, or energizes more segments with no line test.
- **Cost.** One more run of the planner in those rounds. The kept plan may have a smaller margin, or more operations.
- **Test.** `TestProposalKeepsItsTieWhileItRestoresAsMuch` in `internal/supervisor/execute`. It changes the best tie by restoring a radio. The tester's run was not repeated.
