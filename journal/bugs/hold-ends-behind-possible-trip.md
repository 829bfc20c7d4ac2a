# A supply on one side of a blown fuse ended the hold on the other

Found by `fuzz`, with seed 400060683. A fuse with no sensor behind it blew, and was listed as `possible_trip`. A crew opened a manual switch
upstream, and closed it again. The hold behind the fuse ended, although that segment never had supply.

**Cause.** A segment with no sensor took the proof of its supply from a held neighbour, through any manual switch or fuse that counts as closed.

**Fix.** No supply is proved through a switch that may have tripped. The hold stays suspended until the fuse is marked.

**Cost.** Until then, the hold applies again in the next outage, and needs a release.

**Test.** `TestRegressions/hold-ends-behind-possible-trip`.
