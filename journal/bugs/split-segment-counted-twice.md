# The report counted part of a split segment twice

Found by a reviewer (a model) in the code. A model change split a dead segment, and one part's outage was corrected later. The report had 880 customer minutes instead of 700.

**Cause.** Every correction after the change counted as a newly logged outage, and kept its time before the change. The old segment's row had that time too.

**Fix.** A correction that replaces a logged outage counts as logged when that one was, so the change cuts it.

**Cost.** None.

**Test.** `TestCorrectionOfASplitSegmentChangesNoTotal` in `internal/history`.
