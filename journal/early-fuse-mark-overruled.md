# A fuse that is marked closed before its close can count as open after it (open)

Found by `fenmark fuzz`, in 1 of 1,500 seeds that all drew a switching procedure. An open fuse was marked closed 10 s early. Its supply side then tripped, and its other side was released and backfed.
The differing voltages proved the fuse open, which replaced the mark. After the crew's close, admission still counted it as open.

**Cause.** From the logs: a fuse whose side loses voltage after its closed mark may have closed and blown, so the mark no longer protects it from that proof.

**Not fixed.** No fix was tried.

**Test.** The regression case of the same name, which is expected to fail.
