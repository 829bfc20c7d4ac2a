# A partial resupply ended the rest of a hold

- **Found by** a tester (a model), on real processes at `6ad9d68`.
- **Symptom.** An operator opened two switches and closed a tie, and automation energized the held lateral. A later trip of the first switch did the same.
- **Cause.** Each survey derived the hold again from the present state of the switch that began the outage.
- **Fix.** A hold is a logged fact (`observe/holds.go`). The estimate (`estimate/origin.go`) can only add one. It ends with a release, or with a supply: one that is logged, or one that a switch sensed after the hold's log time. The same rule now guards the hold of a rejected plan, which any late report of an earlier outage used to clear.
- **Cost.** A hold cannot be withdrawn, so it is logged only once proved, up to one status later. Until then the outage is `unproved`, which also stops automation.
- **Test.** `TestHoldOutlastsPartialResupply`, `TestHoldOutlastsLaterTripOfItsSwitch` and `TestBriefSupplyByPersonEndsHold` in `internal/supervisor/execute/holds_test.go`.
