# Late records left four errors in the report

Found by a tester (a model), with radio outages of 10 to 60 s.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lateral had no row for an outage of its trunk segment. | Only the first measured segment of a zone passed its corrections on. | A lateral follows its anchor, if that has a sensor. | `TestLateRecordCorrectsTheLateralOfItsSegment` |
| A source that was lost for 4 s "returned after 41 s". | The return had the time of its log entry. | The entry also holds its age by a breaker's record, for the history alone. | `TestSourceReturnIsDatedByItsRecord` |
| A temporary fault of 6 s lasted 63 s. | An outage whose supply was still settling at the late report was set aside, and never compared with the record. | It is compared when it ends. | `TestRadioOutageInADeadTimeDoesNotLengthenTheInterruption` |
| One sequence of a silent breaker was two incidents. | A shot continued an incident only if the log held its reclose. | A recloser that has been unheard since before the first trip may have reclosed. | `TestSequenceOfASilentBreakerIsOneIncident` |

**Failed attempt.** For the last one, a comparison with the last ended interruption alone changed nothing: a shot of 0.08 s is never logged as a supply.

**Not fixed.** A loss of a source that lies wholly within an outage of its uplink still has no event.

**Cost.** One field in the record of a source's loss.
