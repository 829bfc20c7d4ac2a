# Current that ended at a lateral's fuse cleared a faulted trunk

Found by the fuzzer, before any release. A fuse blew just before a fault upstream tripped the breaker, or together with it. The upstream segment was cleared, and a close met its fault.

**Cause.** The passage toward the fuse counted as the exit of the trip's current. The rule that doubts such an exit looked for a silent protective switch
beyond it, and the estimator no longer saw the fuses of ordinary laterals.

**Fix.** An exit toward the anchor of an ordinary lateral may have ended there.

**Tests.** The regression cases `fuse-and-trunk-trip-together` and `fuse-blows-just-before-trunk-trip`.
