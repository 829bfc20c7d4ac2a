# A brief supply ended the hold of a segment, but not of its switch

- **Found by** `fenmark fuzz`.
- **Symptom.** An operator opened a breaker, and then supplied its feeder through a tie. The backup tripped 1.3 s later. The breaker stayed held, so nothing was restored through it.
- **Cause.** The supply was reported only together with its end. The segment was never logged as live, and only that transition released the switch.
- **Fix.** When a recorded supply ends a dead segment's hold, the same switches are released (`observe/holds.go`).
- **Safety.** As before, only an operator's open under load is released, never one by hand, and its other side must be live. Its controller must also be in contact,
  and its record must show it open since before the supply, so an open that raced the trip stays held. If a person began the new outage, the segment is held or unexplained, which blocks a close.
  No verdict, tag or hold of a segment changes.
- **Test.** `TestRegressions/brief-supply-keeps-switch-held` in `internal/check/fuzz`.
