# A return to normal fails if a fuse lies in the transferred section, and the closing switch has no line test

Found by a tester (a model). The tie opens, admission refuses the close, and the tie closes again after about 2 s. The return is withdrawn.

**Cause.** The estimate does not clear the segment behind the fuse, although a command began its outage. The check before the open does not foresee that.

**Fix.** A loss is clear if an open other than a trip cut its supply, and the nearest indicator sensed neither a passage nor a sag.

**Cost.** None.

**Test.** `TestReturnWithNoLineTestCrossesAFuse` in `supervisor/execute`.
