# An unrecorded outage added cold load that no close had reserved

Found by `fuzz --ordinary --practices`.

**Cause.** A backup's source was lost briefly between the admission of a close and its start. Or the only sensor of a segment returned with no event of the outage that had emptied its battery.

**Fix.** The controller lets a close expire after a loss on its supply side that follows the command's time or is unacknowledged. The leader cancels the close for a loss that it logs later.
A lone sensor with a battery that returns as a new cabinet gives its sides the full cold load. A loss that is shorter than `sense_ms` remains unseen.

**Cost.** A lone cabinet that is replaced for another reason reserves that cold load too.

**Tests.** The cases `unreported-source-loss-adds-cold-load`, `close-outlasts-reported-source-loss`, `empty-battery-hides-outage` and `empty-batteries-hide-outage-without-leader`.
