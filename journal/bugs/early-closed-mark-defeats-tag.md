# A closed mark that preceded the crew's close was lost, and automation then energized a confirmed tag

Found by a tester (a model). A switch with no controller was marked closed 2 s before the crew closed it, and then showed as open while it carried load.
In a later outage, automation energized a tagged segment through it.

**Cause.** The voltages right after the mark proved the switch open, and that sighting replaced the mark. Nothing infers that such a switch is closed.

**Fix.** A difference of voltage no longer replaces a closed mark, since the crew may close at any time, even while both sides are dead. Admission therefore counts the
switch as closed. A fuse is still proved open by an outage that follows the mark, or that ends a brief supply since the fuse was last known to be open.
The mark becomes an ordinary position only once a supply depends on the switch, so that of a tie between two live feeders lasts too.

**Cost.** A wrong closed mark stands until the switch is marked open. A replaced fuse that carries load, and blows before its mark, counts as closed.

**Tests.** `TestEarlyClosedMarkProtectsALaterTag`, `TestEarlyClosedMarkOfALiveTieOutlastsCompaction` and `TestEarlyClosedMarkOfAFuseThatBlewTwiceStands` in `internal/supervisor/execute`.
