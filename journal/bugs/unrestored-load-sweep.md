# Four cases in which healthy load stayed off

`fenmark fuzz --seed 641000001 --seeds 6000` failed four seeds at `aabab99`. None had unsafe switching, a lost write or a wrong answer.
Each shrunk case is in `TestRegressions` of `internal/check/fuzz`. The two `mark-after-trips-*` cases are [fixed](bad-indicator-on-fault-path-strands-load.md).
