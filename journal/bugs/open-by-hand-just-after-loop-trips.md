# The trips of a loop explained an unmarked open

Found by `fuzz --ordinary`, in seed 31002524, and by a reviewer (a model) with a `sense_ms` of 250. A crew opened a manual switch of a loop, with no mark, just after a fault's two trips. That cut the second supply of a section, and automation restored it with no release.

**Cause.** The loss fell within the sensing time of the trips, or of their sag, so any of those explained it. Each segment was judged alone, so one with a sag was restored although its neighbour had lost voltage with none.

**Fix.** Fault current that left a zone, and entered it at no controller, came through a manual switch. If the other side of that switch has stayed live, a person has opened it. That holds every segment up to the tripped switch.
In a loop, such a section waits until the controllers in contact around that zone have reported.

**Failed attempts.** The rule for the current, with that wait, left 30 of 82 runs failing, since a switch counts no exit that precedes its loss by more than `sense_ms`. Spreading a loss with no sag left 22, which a breaker's unreported trip still explained.

**Cost.** After a trip in a loop, a section with a manual switch waits for the reports of that switch's zone. Of the 1,200 seeds from 910000001 of `--ordinary --practices --with crews`, one more strands load and one fewer.
That is 910000204, with three faults in an unmarked loop. Its shrunk case strands load in 1 of 12 runs, and did in 5 before.

**Test.** The case `open-by-hand-just-after-loop-trips`, which failed in 14 of 22 runs, and now in none of 122. Seven variants, with a `sense_ms` of 0 to 250 and opens 5 to 400 ms after the trips, failed in 43 of 84 runs, and now in none.
