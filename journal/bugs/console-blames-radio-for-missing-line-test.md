# A missing line test was blamed on the radio

Found by a tester (a model) in a browser. Two segments were out because their switch has no line test. The advice was to check the radio, with no controller silent.

**Cause.** The advice for `unproved` assumed a silent controller, and a cause with no advice of its own got that for the radio.

**Fix.** For `unproved` and `untestable`, the detail names the switches that have a supply but no line test. The next action names the segments to patrol and
the adjacent fault whose repair may be enough. It mentions the radio only for controllers that are silent.

**Cost.** None.

**Tests.** `TestOutageThatNeedsALineTestNamesTheSwitchAndTheRepair` in `internal/console`.
