# The search for a path and promise 3 disagreed about a reclose's cold load

- **Found by** the fuzzer, and traced by a reviewer (a model): 31 of 78 failures in 2,000 `--ordinary --practices` seeds.
- **Showed as** stranded load with the cause `limit`, where `ramp_s` is a few seconds.
- **Cause.** There were two. The auditor's search omitted the cold load of a later reclose, which promise 3 counts, so it
  demanded unsafe pickups. The product reserved that of the network's longest sequence on every segment, even on feeders
  with no reclosing.
- **Fix.** The search tries one device's reclose at a time, behind that device, for its own dead times. The limits' check
  spreads each device's factor along the supply paths of the state that it checks.
- **Cost.** That walk took 1.2% of the CPU of a simulated storm, so it is skipped where the longest sequence adds at most
  1.5%. A source still needs room for all its feeders' recloses at once, which is more than the search asks.
- **Result.** With the released product, the corrected search took the failed seeds from 78 to 61. Of those, 14 passed
  with no reserve at all, and 13 pass with the narrow one.
- **Wrong guess.** Whole runs of one storm took 4 to 9% more CPU after the change, with or without the walk. They had
  diverged, and one had 8% more planner runs. Only a profile measured the walk.
- **Tests.** `TestPathNeedsRoomOnlyForTheColdLoadOfOneCheckedReclose`,
  `TestRecloseLoadCountsOnlyBehindItsSwitchInTheCheckedState`, and the case `pickup-beside-feeders-that-reclose`.
