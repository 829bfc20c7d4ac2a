# A closed switch with no controller was inferred open

Seen once by a tester (a model) on real processes, and then reproduced in virtual time. A crew opened a manual sectionalizer and closed it again, and marked both moves.
At a later fault nearby, the log showed it as open. Admission would then have let a close reach a tagged segment through it.
Another tester then showed that in plain use (`closed-manual-tie-inferred-open`): a switch beside an unrepaired fault keeps its events too.
A switch that lost its controller, and so its events, showed the same (`removed-controller-inferred-open`).

**Cause.** Compaction drops a closed mark once supply depends on the switch, and with it the time of the close. A controller that was silent then kept, or later reported, the events of the
earlier outage. Their difference of voltage proved the switch open, since no close was known to follow. A late report of fault current did the same to a replaced fuse.
An open and a close that were both unmarked, and reported late, needed no compaction.

**Fix.** The switch's record keeps the time at which its mark was dropped, and only later evidence proves it open. An outage that has ended never proves a switch with no controller open, which also covers logs of earlier releases.
A closed mark is also logged for a switch that already counts as closed, since its unmarked open may be proved only afterwards.

**Cost.** A fuse that blows as its mark is dropped is only listed as a possible trip. A switch counts as closed until it is marked open, if a crew supplies its dead side before the outage is reported.

**Tests.** `TestEndedOutageDoesNotProveAManualSwitchOpen`, and the others of `internal/supervisor/execute/droppedmarks_test.go`.
