# An overload had no alarm while its feeder was being switched

Found by `fenmark fuzz`, in seeds 600125519 and 770032982. Only a steady feeder was checked, and one that was not counted as unloaded toward its source.

**Fix.** Such a feeder is checked each second on the positions read back, with the currents sampled since its last move, or else its expected load.
That raises an alarm, but ends none and starts no relief.

A poll of every such breaker was tried first. It adds traffic just when commands need the collector, so only a feeder with load above the forecast is polled.

**Tests.** `TestOverloadIsLoggedDuringSwitching` in `internal/supervisor/execute`, and the cases `overload-during-switching` and `overload-at-end-of-transfers` in `internal/check/fuzz`.
