# A close that was released to a replaced cabinet counted as a failed line test

Found by `fenmark fuzz`, in about 16 of 100,000 seeds. The leader released a close just after the switch's cabinet had been replaced, and before it knew that. The segment then waited for a repair report.

**Cause.** No status said when the new cabinet had started, so the old one might have taken the close, and failed its test.

**Fix.** A status carries the time from which its boot has been attached to the switch. A close tested nothing if another boot was attached before the close could first be sent, or was heard before its entry committed.

**Why it is safe.** A command is tied to one boot, and a switch has one controller at a time. The leader compares a lower bound on the new boot's age with an upper bound on the command's: the larger of its monotonic and wall clocks,
and only if its peers saw no stop of its clock. Another leader may have sent an inherited command at any time, so that still counts as a test.

**Not fixable.** If the replacement follows the release, or precedes it by less than one uplink delay, the only record of a possible test is destroyed. The segment needs a repair report.

**Cost.** About five bytes in the full reports of a controller that started beside a dead segment. A controller of an earlier release sends no such time, and gets the earlier behaviour.

**Tests.** `TestCloseReleasedToAReplacedCabinetIsNoFailedTest` and `TestCloseWithLostResultCountsAsFailedTest` in `internal/supervisor/execute`. The case `slow-report-beside-new-cabinet` in `internal/check/fuzz`.
