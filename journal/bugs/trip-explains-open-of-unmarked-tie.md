# A trip explained the open of an unmarked tie

Found by `fuzz --ordinary --practices --devices dnp3`, in seed 31131213 at `ec42ee67`. A crew opened a tie that it had closed with no mark, 0.6 s before a shot of the section's normal breaker tripped.
Automation restored that section with no release.

**Cause.** With 250 ms of sensing, the two losses could not be ordered, so they formed one outage across the blown fuse between them.

**Fix.** The section had kept its voltage through two earlier trips of that breaker, which proves the fuse open. An outage no longer extends across such a switch.
Discounting the fault current on the supply path did not help, since the outage itself held the trip.

The first version also matched the outage that the open of that switch had begun, so an open by hand on a backfeed was unexplained instead of held.

**[Fixed later](open-by-hand-just-after-loop-trips.md):** an unmarked open 32 ms after both trips of a loop. Holding what lies behind a manual switch that fault current had passed fixed its first seed and no other that failed, and was dropped.

**Tests.** The case `open-of-unmarked-tie-in-dead-time`, and `TestUnmarkedOpenOnABackfeedIsAPersons`.
