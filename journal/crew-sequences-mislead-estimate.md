# Five crew sequences mislead the estimate (open)

Found by `go test ./internal/supervisor/execute -run RandomCrew -crew-seed 2001 -crew-count 600`. None has been traced, and no fix has been tried.

| cases | sequence | result |
| --- | --- | --- |
| 3 | A fault trips protection around moves by hand that are marked late or never. | A dead segment with no sensor is not listed. |
| 2 | A crew supplies segments with no sensor through a manual tie, beside a suspect. | A live segment stays listed as dead. |

**Test.** `TestCrewSequencesWithKnownBugs` in `internal/supervisor/execute`, expected to fail.
