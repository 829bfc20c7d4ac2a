# A tie that fell silent as it closed was inferred open

Found by `fenmark fuzz`. Admission then ignored it.

**Cause.** "It energized nothing" was applied to a dead close once one side had supply again. "No command makes a loop" was applied to a loop that a person had closed.

**Fix.** The first needs a side that has stayed live. The second ignores a switch that may have been closed by hand since the release.

**Cost.** Such a tie stays in doubt for longer.

**Test.** The regression cases `seed-70272108` and `seed-81169603`.
