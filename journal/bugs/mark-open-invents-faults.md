# A prompt `mark open` placed faults in healthy segments

Found by `fenmark fuzz`. Live segments upstream of the marked switch stayed dead after their next outage.

**Cause.** The mark carried a pending verdict for a loss that they had only inherited, and nothing but a later outage's end removed it.

**Fix.** A mark carries no pending verdict, and a finding ends with any lasting supply that outlasts its log time.

**Cost.** None.

**Test.** The regression case `mark-open-before-the-loss-is-reported`.
