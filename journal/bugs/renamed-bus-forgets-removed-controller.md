# The controller of a removed switch opened its replacement under a confirmed tag

Found by a tester (a model) on real processes. While a controller was out of contact, its switch became manual under a new id and with another bus, or was removed and added again.

**Cause.** [A removed controller](removed-detoured-controller-defeats-tag.md) was logged only on a switch with the same id or the same buses.

**Fix.** The policy lists each other removed controller until it reports an empty grant. A switch that is added while the list has an entry may be that controller's.
If it is manual, its tags wait until the list is empty, or for the mark `controller-disconnected`.

**Cost.** One optional field in the log, which `TestEveryRecordFieldWasConsidered` counts. A dead controller stays listed, so every manual switch added later needs the mark once, and each leader polls it 12 times.

**Test.** `TestTagOnANewSwitchWaitsForTheControllerOfARemovedSwitch` in `internal/replica`.
