# A fault behind a blown fuse became testable with no new event

Found by `fenmark fuzz`, through its assertion that no verdict changes without an observation.

**Cause.** The verdict rested on the order of two losses of voltage. The newest status proved that order, and a later one, after more clock drift, did not.

**Fix.** A suspect beside a fuse that is inferred to have blown gets its finding at once.

**Cost.** None.

**Test.** The regression case `fuse-blows-just-before-breaker-trips`.
