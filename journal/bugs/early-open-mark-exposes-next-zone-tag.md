# After an early open mark, automation energized a tag behind the next controller

Found by a tester (a model), on real processes. The tag lay behind a closed motor switch, which lay behind a manual
switch that was marked open too early.

**Cause.** Admission searched for tags across an open mark only as far as the next controller, while reclose blocks used
a tag's whole reach.

**Fix.** `State.ListReachedTags` walks that reach for admission, for the blocks of a close and for its warnings. The
holder may attest any open mark that closed switches join to the tag.

**Cost.** The near side waits for the attestation, or for an open of the motor switch.

**Test.** `TestOpenMarkHidesNoTagBehindTheNextController` in `internal/supervisor/execute/request`.
