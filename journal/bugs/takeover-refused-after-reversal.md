# A takeover was refused after an interrupted reversal of `set-group`

Found by a tester (a model) on real processes. The log had moved the votes to replicas 3 to 5, which were then lost. Replicas 0 to 2 counted as a majority, and elected nobody.

**Cause.** The command took both groups from the manifest, and the second `set-group` had overwritten the one that the log used.

**Fix.** Each replica reports the group of its log, and a takeover is refused only if the survivors are a quorum in the newest too. `fenmark status` names that group and the way out.

**Cost.** Two fields in `GetCredentials`.

**Test.** `TestTakeoverFollowsAnInterruptedReversalOfAChange` in `deploy`.
