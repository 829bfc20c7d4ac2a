# Four cases in which healthy load stays off (open)

`fenmark fuzz --seed 641000001 --seeds 6000` failed four seeds at `aabab99`. None had unsafe switching, a lost write or a wrong answer.
Each shrunk case is expected to fail in `TestRegressions` of `internal/check/fuzz`. No fix was tried.

| case | cause, as far as traced |
| --- | --- |
| `mark-after-trips-leaves-doubtful-segment` | An indicator is marked bad after three faults. That makes a healthy, dead segment doubtful, and no close tests it. |
| `mark-after-trips-leaves-untestable-path` | An indicator is marked bad after two faults. The stated cause is `untestable`: neither switch with a supply has a line test. |
