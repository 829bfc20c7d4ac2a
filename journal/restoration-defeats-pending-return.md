# Restoration closes a tie instead of the switch that a pending return covers, and the return ends unfinished

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. Run `closing stop`, and fault a2. Once the fault is gone,
run `outages repair a2 --return-to-normal`, which prints that it covers cba, sa2 and sa3. Run `closing resume`.

**Seen.** Automation closes cba, sa2 and tab. sa3 stays open, and `plans` lists no pending return and no failure. The same happens if a tag on tab is released
after the request. If closing resumes before the request, the feeder returns to normal.

**Likely cause.** The planner does not prefer the switches that are `Returning`. Its tie was not off normal at the request, so `startReturn`
(`execute/feeders/normal.go`) drops sa3 from the return.

**Open.** `TestRestorationCompletesAPendingReturn` in `internal/supervisor/execute` is expected to fail.
