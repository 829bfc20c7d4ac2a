# Renaming an open manual switch hid the fault behind it

Found by a tester (a model) on real processes. A model change gave another id to a switch that was marked open before a faulted lateral with no sensor. The lateral then counted as supplied.

**Cause.** A renamed switch is a new one, and a new switch with no controller starts in its normal position.

**Fix.** A change is refused if it removes a switch that is open beside a dead segment, may have tripped or has an unconfirmed closed mark, and gives both of its sides a new closed switch.
Carrying the state over instead would need a guess at which new switch is the old one.

**Test.** `TestRenameOfASwitchThatEnclosesAFaultIsRefused` in `internal/supervisor/execute`.
