# A blown fuse left a dead segment with no sensor unlisted

Found by `TestRandomCrewSequences`, in four sequences with three causes.

| sequence | cause | fix |
| --- | --- | --- |
| A fuse blows 2 s after a tie's mark, which may be early, so nothing proves the fuse open. | A sensor further out passed the current on. That counted as its explanation, although the sensor lost voltage with it. | The nearest fuse between the two sensors is a possible trip. |
| A fuse blows while an open awaits its mark, and a tie is closed. | The recorded positions formed a loop, so the far side of the fuse seemed supplied. | A fuse in a loop is a candidate if nothing measures its far side. Its zone ends at segments that stayed live. |
| A tie is closed behind two fuses that may have tripped. | Each fuse counted as the supply of the segment between them. | In a loop, a possible trip proves no supply. |

**Cost.** More fuses raise `possible_trip`, and need an inspection.

**Test.** `TestFuseTripSoonAfterATieMarkListsItsWholeOutage` and `TestCrewRegressions` in `internal/supervisor/execute`.
