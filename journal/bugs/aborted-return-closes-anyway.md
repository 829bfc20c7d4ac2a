# After an aborted return, a new plan closed the cancelled switch

Found by a tester (a model). The abort came between the transfer's open and its close.

**Cause.** An abort held only segments that were dead, and that the plan served. The restoration of the interrupted load then chose the same switch.

**Fix.** Aborting any transfer after the release of its open holds the switch that it was to close, and prints that. The load may return through
another switch, normally the one just opened. An aborted restoration plan, which runs on if only opens are left, gains no further step.

**Tests.** `TestAbortedReturnDoesNotCloseItsSwitch` in `internal/supervisor/execute`.
