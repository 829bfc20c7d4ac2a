# A crew's tie ends the hold of an operator's open (no bug)

- **Seen** three times by a tester (a model): after an operator's open, an unmarked close of a manual tie and a fault on the backup, automation closed the operator's switch.
- **Why it is allowed.** Promise 8 lasts "until it is released, or a person supplies or closes it". The tie is a person's supply, marked or not. With both sides live, the switch is an ordinary open point, as `docs/operating.md` says. A tag keeps it open.
- **Test.** `TestUnmarkedTieEndsOperatorHoldOnlyBySupply` in `internal/supervisor/execute` reproduces it, and shows that the switch stays held if the tie supplies nothing.
