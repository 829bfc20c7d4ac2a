# A repair report ended the doubt about a blown fuse

Found by `TestRandomCrewSequences`, before any release. A fuse blew, and its lateral was reported repaired with no mark of the fuse. The
trunk was then opened by hand, and a tie restored the lateral. The trunk counted as live through the blown fuse, and was in no list.

**Causes.** The report cleared the lateral's verdict, which passed for a proof by its controllers, and removed the candidate. Also, a
candidate made only the segments that it had protected unknown, and the supply had since changed its direction.

**Fix.** Only a verdict that no report has cleared removes a candidate. Whichever side depends on a candidate is unknown.

**Test.** `TestBlownFuseOutlastsTheRepairReportAndABackfeed`.
