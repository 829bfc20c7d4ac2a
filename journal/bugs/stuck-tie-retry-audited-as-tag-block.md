# The auditor took a stuck tie's retry for a block that outlasts its tag

- **Found by** a tester (a model), in `run` and `simulate`.
- **Showed as** "reclosing was still blocked 10 s after the last release", while a stuck tie was retried.
- **Cause.** A close with no line test restarts that limit, but the auditor read only `switch` records, and a stuck
  switch writes none.
- **Fix.** A step of a running plan counts as such a move if the trace shows that its switch was stuck. It lasts until
  the plan ends, and at most one lifetime and `close_ms`.
- **Second cause.** The tester's script still failed 1 of 2 runs. A retry's block began 30 ms before the deadline, its plan
  was seen 3 ms after it, and the run ended before that block did. A later block now need not end if the run does within 10 s.
- **Cost.** None.
- **Test.** `TestCloseThatAStuckSwitchIgnoresMayTakeOverTheBlockOfATag`.
