# A brief silence of its tie cancelled a return between its open and its close

- **Found by** a tester (a model), in 1 of 10 returns on real processes. It took it for a regression, since one simulated storm of 30 returns passed at `ec8eac45`.
  That was chance: over 20 seeds of that storm, `ec8eac45` cancelled 16 of 600 returns and `a92f2576` cancelled 6.
- **Showed as** a feeder that stayed off normal until another request, with no failure but the radio's ordinary loss.
- **Cause.** A few lost datagrams make a controller silent for a moment. Only a retest outlasted that. Any other sequence was cancelled at once. A restoration then supplied the load, often through the tie again, and no request covers a switch that has moved since.
- **Fix.** A return or a transfer whose open is released waits 1.5 s and three round trips for that switch's controller. Of the 600 returns, one is now cancelled, before its open, and is repeated by itself.
- **Tried.** Waiting for the switch to close as well, with its step reserved against restoration, gave the same count. It prolongs an interruption that the tie could end at once, so it was dropped.
  A return is therefore still withdrawn if that controller falls silent after the open, and the alarm `off_normal` asks for another request.
- **Cost.** If the opened switch stays silent, a restoration takes over that much later.
- **Tests.** `TestReturnContinuesAfterABriefSilenceOfItsTie`, `TestTransferContinuesAfterABriefSilenceOfItsOpenedSwitch` and `TestReturnIsCancelledAfterALastingSilenceOfItsTie`.
