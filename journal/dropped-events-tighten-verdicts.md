# Dropping events made verdicts stricter

Found by `fenmark fuzz`, as `wrong_estimate`. Each row names its regression case in `internal/check/fuzz`, or its test.

| Case | Cause | Fix |
| --- | --- | --- |
| `seed-200017241` | A close by hand, reported late, had extended a failed line test. The test was logged only under its admitted segments until compaction, so meanwhile **any switch could energize the added suspect**. | The survey of the area logs the test under every segment that it may have reached. |
| `TestSuspectBehindARemovedTieOutlastsCompaction` | A model change cut a failed test's segments in two. The next compaction **forgot the suspect** that it had cut off. | A segment that a test is known to have reached stays so. |
| `seed-1200325` | A model change dropped the false flag, at a tie of a restored segment, that had made a fault doubtful. | The change carries the findings of restored segments' trips too. |
| `seed-200029307` | Without a replaced cabinet's events, an unproved segment fell into its neighbour's zone. | The finding is frozen, unless a switch that may have carried the current may yet report. In that case the stricter verdict stands. |
| `seed-200068005` | A fault could have been shown only by the trip of a silent recloser, so a supply through that switch was safe. The carried finding lost this exception. | The finding lists such switches. The exception lasts while each stays silent, and has no recorded or possible move. |
| `seed-200003753` | The check read only the first part of a divided segment, and then the merged one. | It takes the strictest part. |
| `seed-200079495` | The check expected a report on a divided segment's first part from the controllers of its second. | It counts only those of the compared part. |
| `seed-1202261` | The check missed an indicator mark that one step set and removed. | It counts the marks. |

**Cost.** One log entry for each extended test.

**Open.** Where the stricter verdict stands, a segment that needed a line test needs a repair report. `seed-200029307` shows that under some seeds, and is expected to fail.
