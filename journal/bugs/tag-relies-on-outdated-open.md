# A tag relied on an open that had not happened, or had ended

Found by `fuzz --ordinary --practices`, in seeds 35000059, 37001338 and 31111264.

**Cause.** The test for a lost source followed the recorded positions. It stopped at an open mark that preceded its move, and even at a fuse that the tag's holder had not attested.
Separately, a tag request that waited for a leader committed after the closed mark of its fuse, and recorded that fuse as open again.

**Fix.** The test crosses every unattested open mark. If the source beyond is lost, the tag waits for an open by a controller, for an attestation, or for the return and then a reading from
each side. A holder can now attest any manual switch that is marked open, since a stuck or silent breaker would otherwise leave no way to confirm a tag.
An attestation has no effect for 20 s after a closed mark, or after an election that follows one, unless fault current has entered the zone since.

**Rejected.** A dry run cannot date the request, as it does a repair report: with no leader, the dry run waits too. An age that the client sends would protect only those clients that send it.
Blocking reclosing beyond every open mark would turn each temporary fault on the supply side into a lockout, and a commanded close could still pass the switch.

**With no lost source.** That fix left `early-open-mark-exposes-tag`: with a restorable supply side and no sensed voltage beyond the mark, an early mark and a true one give the same readings.
It was first stated as a limit. A reviewer (a model) showed that it is a trade-off between promises 1 and 6, and safety wins. A tag now blocks its zone across every unattested open mark, as it
does across a fuse, in admission, in the blocks of reclosing and in its confirmation. That replaced the separate wait for readings, and reversed the rejection above.
After a true mark, the supply side now stays dead under the tag until its holder attests the open. The release restored it.
The audit was not loosened, so it counts that as stranded. The same seeds failed with and without the rule: 2 of 900 with tags, crews and manual switches, and 24 of 500 with `--ordinary --practices`.
Two regression cases require the supply side of a tripped and marked recloser with no controller to be restored under a tag. So the mark of a candidate of a lateral incident stays trusted,
which leaves `false-mark-of-candidate-exposes-tag`.

**Tests.** `TestOpenMarkSeparatesATagFromALostSourceOnlyIfAttested`, `TestAttestationDoesNotOverrideARecentClosedMark`, and the cases `early-open-mark-confirms-tag`,
`early-open-mark-exposes-tag`, `marked-fuse-hides-lost-source-from-tag` and `delayed-tag-overrides-closed-mark`.

**In a loop of open marks,** the search for a tag first stopped at each segment that it had visited, so a path through an attested open hid one through an unattested mark.
Each tag with an attestation now has its own search (`TestAttestedOpenHidesNoOtherPathToATag`).
