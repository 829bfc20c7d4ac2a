# A closed mark made suspects of segments that the same trip had cleared

- **Found by** `fenmark fuzz`.
- **Symptom.** After a trip, no report arrived for 36 s. A crew opened a manual switch, closed it again, and marked both moves. Seven healthy segments then counted as faulted.
- **Cause.** A closed mark extends a fault across its switch, and on through every silent one, since the close may have preceded the trip. It did so even if the trip had been judged with the switch closed.
- **Fix.** The extension skips a segment if its finding and that of the fault both rest on numbered outages from before the open mark, and the switch counted as closed until that mark (`observe/findings.go`).
  An open mark now records whether it replaced a sighting as open.
- **Safety.** Those findings already allow for current through the switch, and are left as they are. A later outage gives a later finding, which is extended as before. No tag or hold is touched.
  An open mark from an earlier version lacks the new record, and is read as following a closed position.
- **Test.** `TestRegressions/mark-during-field-outage` in `internal/check/fuzz`.
