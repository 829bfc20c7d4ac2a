# One meter, within 2%, confirmed the forecast for a whole feeder

Suspected by a tester (a model) from the code, and reproduced by a fixer (a model). Cold load overloaded a feeder whose load was 1.5% below the forecast, and a switch whose branch was 10% below it.
The normal state broke each rating only at the forecast.

**Cause.** [The confirmation](high-forecast-excuses-cold-load.md) used the tolerance of measured load, and only the first meter. After a fault, the part that stayed live replaced the whole feeder's measurement.

**Fix.** A meter confirms the forecast only within its rounding, 0.5 A. Each segment keeps the scale at its nearest meter if that was lower, also while it is dead.
A feeder counts the lowest of its segments, a source the mean of its feeders, a line or switch the lowest behind it, and a voltage the lowest on its feeder.
Where an exception applies, the scale is logged (`Segment.low_load`), since a new leader cannot measure a dead branch. Every fall is logged, and a rise of over 1%.

**Cost.** Up to 41 load flows for each review, shared by the meters, and one if all agree. A line that is really overloaded in the normal state can wait for its last segment if one branch behind it is light.

**Limit.** No meter shows an error below 0.5 A. Refusing there would strand load under an exact forecast.

**Tests.** `TestColdLoadIsExcusedOnlyWhereTrueLoadBreaksTheLimit` and `TestNewLeaderKeepsTheLowLoadOfADeadBranch` in `internal/supervisor/execute`.
