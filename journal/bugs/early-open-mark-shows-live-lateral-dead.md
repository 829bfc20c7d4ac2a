# A live lateral was called dead after an early open mark

Found by reading, in the search for other users of the recorded positions.

**Cause.** The supply of a segment with no sensor followed the mark.

**Fix.** It is unknown while only an unproved open mark separates it from a source.

**Cost.** A pulled fuse shows its lateral as unknown until the mark is attested.

**Test.** `TestLateralBehindAnUnprovedOpenMarkIsNotCalledDead` in `internal/supervisor/execute/request`.
