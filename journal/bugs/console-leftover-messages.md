# The console kept messages that were no longer true

Found by a tester (a model) in a browser. After its token was revoked it said "No replica answers", and "The radio of sub2 is down" outlasted the outage.

**Cause.** A refused token was handled as a lost connection, and the simulator's message had no expiry.

**Fix.** A refused token clears the page. A message about a timed failure ends with it.

**Cost.** None.

**Tests.** `TestRevokedTokenLeavesOnlyTheSignInDialog` and `TestSimulatorMessageEndsWithItsOutage` in `internal/console`.
