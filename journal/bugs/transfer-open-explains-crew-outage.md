# A transfer's open explained a crew's outage

- **Found by** `fenmark fuzz`, seed 400151472 (`forbidden_move`).
- **Symptom.** A crew opened a switch 38 ms before a transfer opened a tie further out. The transfer's close was released 10 ms before the crew's open was reported, and energized part of that outage.
- **Cause.** Any commanded open that was sensed with the loss explained it, although the tie had reported that both of its sides lost voltage.
- **Fix.** Such an open explains nothing, so the outage stays unexplained until its cause is reported (`estimate/origin.go`).
- **Limit.** If the switch has yet to sense the loss on its supply side, its report is that of an ordinary transfer. A close can still be released in that time.
- **Test.** `TestRegressions/transfer-open-explains-crew-outage` in `internal/check/fuzz`.
