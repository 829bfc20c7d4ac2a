# A segment that was live from an unknown supply raised no alarm

Seen by a tester (a model). After an unmarked close of a manual tie, the outage ended, and nothing said that the positions were wrong.

**Cause.** Only admission compared voltages with positions.

**Fix.** The alarm `unknown_supply` names each section that a controller in contact reports as live, and that no switch which may be closed joins to a source.

**Cost.** It may show briefly if an open is reported before its loss of voltage.

**Test.** `TestSupplyThroughAnUnmarkedTieIsListedAsUnknown` in `internal/supervisor/execute`.
