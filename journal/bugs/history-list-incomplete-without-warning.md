# The audit log was exported empty, with no warning

Found by a tester (a model). A replica with an empty disk that reached no peer listed no events and no gap, and the client took that answer.

**Cause.** `ListEvents` named only the gaps below the store's last version.

**Fix.** A list first proves the view, then waits up to 1 s for the store to reach the applied version (`history.View`). What is still missing is a gap, and an unproved
view adds an open-ended one. The client takes the most complete answer. A report uses the same view.

**Cost.** A list takes up to 200 ms longer.

**Test.** `TestHistoryIsCompleteOrSaysWhatItLacks` in `internal/console`.
