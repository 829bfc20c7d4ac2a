# After a restore, a new switch got another controller's address and key

Found by a tester (a model): an open of the new switch moved one on another feeder, and the plan showed as applied.

**Cause.** A key depended only on the address and the generation. A restore rolls the address count back, and only `model.json` in the
current cluster directory remembered the addresses given out since. An older copy, or a change through the API, reused them.

**Fix.** A restore gives every address that was free in the backup a random salt, which goes into its keys. A controller that was added later can
then speak for nobody. The salts are in the manifest, and also in the state, so that a restore of any backup gives its own controllers their keys back.

**Options that lost.** Skipping addresses cannot be made safe, since no bound on those given out is known, and tables grow with the highest.
Salts in the manifest alone fail when a later backup is restored after an earlier one.

**Test.** `TestControllerAddedSinceTheBackupSpeaksForNoOtherSwitch` in `deploy`.
