# A fuse that was marked closed before its close counted as open after it

Found by `fenmark fuzz`, in 1 of 1,500 seeds that all drew a switching procedure. An open fuse was marked closed 10 s early. Its supply side then tripped, and its other side was released and backfed.
The differing voltages proved the fuse open, which replaced the mark. After the crew's close, admission still counted it as open.

**Cause.** Any loss of voltage beside a fuse after its closed mark was taken to mean that it had closed and blown.

**Fix.** The mark stands if the other side was still dead and awaiting the close at that loss. It also stands if the other side's sensors flagged no current, and the loss was no trip or another switch reported the cut.

**Cost.** A marked fuse that blows unflagged, together with a reported trip, counts as closed until it is marked open.

**Test.** The regression case of the same name, `seed-200109182`, and `TestEarlyFuseMarkOutlastsALossThatTheFuseDidNotCause` in `internal/supervisor/execute`.
