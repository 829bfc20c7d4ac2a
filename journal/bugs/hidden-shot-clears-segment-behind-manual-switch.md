# A shot with no voltage left a segment behind a manual switch clear

Found by seed 83000033 of `fuzz --ordinary --practices --devices dnp3`, as a cleared fault that had been shown.

A fault began in a dead time, behind a manual switch. The shot met a bolted fault, so the tie of that segment sensed no voltage and no new loss. The switch that supplied the zone flagged the shot, and its own segment became `faulted`.
The segment behind the manual switch stayed clear. Its next action was to open that switch, after which its tie could have closed onto the fault.

**Cause.** A segment with a sensor is judged only by its own losses. The rule for a hidden supply checked that the supplier had reported, but did not judge what it had reported.

**Fix.** If no sensor of the segment holds the end of its latest possible supply, the losses of its whole section count, as for a segment with no sensor. That needs `latched_flags`.

**Cost.** Such a segment is now `faulted` with its zone. Of the 700 seeds from 83000001, none fails that passed before.

**Test.** The case `hidden-shot-clears-segment-behind-manual-switch`.
