# A later outage voided the proof of a silent recloser's trip

- **Found by** `fenmark fuzz`.
- **Symptom.** A silent recloser tripped, the replicas restarted, and then its breaker tripped. The recloser counted as closed onto a segment that might have lost a tag, so the segment before it stayed dead.
- **Cause.** Fault current that leaves a switch live proves the trip of the only protective switch that can have cleared it. The proof needed that switch to be live still, and the restart had delayed it past the second trip.
- **Fix.** For a switch with a controller, the proof needs only a supply that outlasted the passage by the longest trip time and a sensing margin (`estimate/inference.go`).
- **Safety.** A leader that had looked between the two trips would have logged the same position from the same events. The proof is still void if a switch beyond the passage has moved since, or a second one can have tripped.
  The fault behind the recloser is logged with it.
- **Test.** `TestRegressions/silent-recloser-after-restart` in `internal/check/fuzz`.
