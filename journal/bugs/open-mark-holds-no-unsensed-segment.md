# A marked open did not hold a segment with no sensor

Found by `TestRandomCrewSequences`. A segment with no sensor was supplied again after an outage, and a crew then opened and marked its switch. It was not held, and a close onto it was advised.

**Cause.** The hold was derived from the first loss with no proved end, which was the earlier outage. A supplied suspect was also still logged as dead, so the open changed nothing.

**Fix.** An open mark holds every segment whose recorded supply it cuts, unless a sensor had already shown it dead, or the switch is listed as a possible trip.

**Cost.** A release that precedes the mark must be repeated.

**Test.** "open of a supplied suspect" of `TestCrewRegressions` in `internal/supervisor/execute`.
