# One cancelled transfer missed the time limit

- **Found by** a developer (a model), in 1 of 206 simulations of a [transfer to a tester](undecidable-despite-tester-on-third-feeder.md).
- **Showed as** a suspect that had supply after more than 60 s. A controller had counted as silent between the transfer's open and its close.
- **Cause.** Every transfer that interrupted customers in vain was followed by a pause of 60 s, which is the whole limit of a storm.
- **Fix.** For a segment that needs a line test, one failure among the first two transfers is followed by the usual 5 s. Any other still starts the pauses.
  A first version did so for transfers that free capacity too. No time limit covers those, and the story `failed-transfer-then-elections` rightly failed.
- **Safety.** The next transfer passes the same checks. Both of its controllers must have just answered, and neither switch may have a known defect.
- **Cost.** Live customers can be interrupted in vain twice before the first pause, in place of once.
- **Tests.** `TestCancelledTransferToATesterIsRepeatedPromptly` and `TestSecondCancelledTransferToATesterIsPaced`.
