# The console called a tagged segment dead with no proof

Found by a model in a review. The selection said "Dead since" while the voltage was unknown. A stale page kept its proof, and a segment counted as proved dead before any tag on it was confirmed.
The console also dropped the warnings of a committed write.

**Cause.** Those views read only `dead`, and the proof took a missing confirmation for one at time 0.

**Fix.** The proof needs a confirmed tag, in the API too. The selection, the evidence and a fault's label follow `unknown`, and a stale page shows each dead segment as unknown. A warning that the dry run did not give becomes a notice.

**Cost.** An unconfirmed tag on a dead segment has `live` and `supply_unknown` set.

**Tests.** `TestTaggedSegmentIsDeadOnlyOnAFreshReadingAfterConfirmation` and `TestWarningOfTheCommittedWriteIsShown` in `internal/console`.
