# Dropping events made verdicts stricter

Found by `fenmark fuzz`, as `wrong_estimate`. Each row names its regression case in `internal/check/fuzz`, or its test.

| Case | Cause | Fix |
| --- | --- | --- |
| `seed-200017241` | A close by hand, reported late, had extended a failed line test. The test was logged only under its admitted segments until compaction, so meanwhile **any switch could energize the added suspect**. | The survey of the area logs the test under every segment that it may have reached. |
| `TestSuspectBehindARemovedTieOutlastsCompaction` | A model change cut a failed test's segments in two. The next compaction **forgot the suspect** that it had cut off. | A segment that a test is known to have reached stays so. |
| `seed-1200325` | A model change dropped the false flag, at a tie of a restored segment, that had made a fault doubtful. | The change carries the findings of restored segments' trips too. |
| `seed-200029307` | Without a replaced cabinet's events, an unproved segment fell into its neighbour's zone. | The finding is frozen. A later report of fault current lets it rise again (`TestLateReportLocatesAFaultUnderAFrozenFinding`). |
| `seed-210023188` | A new cabinet's open switch seemed to join a clear segment to its neighbour's later trip. | A new cabinet compares the nearby verdicts, as a compaction does. A clear finding that it restores is dated anew, so that it covers the inherited loss. |
| `open-mark-before-trip-report` | A compaction dropped the clock bound of a switch's remaining event, which then had no order until the next heartbeat. | It keeps that event's arrival. |
| `seed-331000127` | A model change split off a part with no sensor, which inherited a neighbour's trip. | The change gives all of its findings the same date. |
| `seed-300030811`, `seed-300031518` | A new cabinet's first status displaced the old one's last heartbeat before the findings were carried, so the old record seemed to end early. | The replica keeps the time of that heartbeat. |
| `seed-200068005` | A fault could have been shown only by the trip of a silent recloser, so a supply through that switch was safe. The carried finding lost this exception. | The finding lists such switches. The exception lasts while each stays silent, and has no recorded or possible move. |
| `seed-200003753` | The check read only the first part of a divided segment, and then the merged one. | It takes the strictest part. |
| `seed-200079495` | The check expected a report on a divided segment's first part from the controllers of its second. | It counts only those of the compared part. |
| `seed-1202261` | The check missed an indicator mark that one step set and removed. | It counts the marks. |

**Cost.** One log entry for each extended test, and two estimates of the nearby dead segments for each new cabinet.
