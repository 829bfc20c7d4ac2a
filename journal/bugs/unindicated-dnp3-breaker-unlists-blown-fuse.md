# Over DNP3, a blown fuse behind a breaker with no indicator is not listed

**Found by** a tester (a model). It is open.

**Cause.** With no indicator above a fuse, only a sag and a drop in the breaker's current open a lateral incident. An adapter measures no sag. The same fault is listed with native switches.

**No fix was built.** The drop in current alone is also what a customer's load gives when it switches off, so it would open false incidents. The manual now states the gap.

**Test.** `TestBlownFuseBehindABreakerWithNoIndicatorIsListed` in `internal/history` is expected to fail over DNP3.
