# A closed mark ended an unsensed outage late

Found by a tester (a model). In one of ten storms, a crew closed a manual switch and marked it. Two segments with no sensor stayed listed as dead for 1.5 s more, and the report ended their outage 2.1 s late.

**Cause.** The segments had inherited a loss from an earlier trip upstream. `receivesSupply` took it for a loss of their own, and waited for a sample that followed the mark.

**Fix.** A closed mark that follows such a loss reconnects the segment in the mark's own entry. An early mark now shows the segment live about a second sooner.

**Test.** `TestClosedMarkEndsAnUnsensedOutageInItsOwnEntry`.
