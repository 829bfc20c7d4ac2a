# A restore or a takeover hid an operator's stop of closing

A tester (a model) gave the lead. The documented `closing resume` then ended that stop too, unknowingly.

**Cause.** Both replaced the reason of the stop with their own.

**Fix.** The reason keeps the earlier one, and the command's last line says to check for it.
A takeover also refuses a survivor with a full disk, which would exit until it has space; no test covers that.

**Cost.** None.

**Test.** `TestTakeoverKeepsTheReasonOfAnEarlierStop` in `internal/supervisor/execute`.
