# A later stop of closing erased the notice of a lost grid

**Found by** a reviewer (a model), by reading. Whoever resumed closing then acknowledged that loss unseen.

**Cause.** Each stop replaced the reason. That also erased the notices of a restore, a takeover and lost entries, and a loss of entries erased an operator's reason.

**Fix.** An operator's stop replaces only an operator's reason, and keeps those four notices. A stop by the system is appended, once. So the text stays bounded.

**Cost.** None seen.

**Tests.** `TestLaterStopOfClosingKeepsTheNoticeOfALostGrid` in `internal/supervisor/execute/observe`, and `TestLossOfEntriesAndAnOperatorsStopKeepEachOthersReason` in `internal/replica`.
