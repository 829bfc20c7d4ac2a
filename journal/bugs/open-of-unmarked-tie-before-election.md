# An open beside a close with no mark held nothing

Found by `fuzz --ordinary --practices`, in seeds 910000005 and 5800866. Automation supplied a dead segment that only a crew's open had kept from the next reclose.

| case | cause | fix |
| --- | --- | --- |
| `open-of-unmarked-tie-before-election` | The crew had closed a manual tie with no mark, so its open mark changed no position and cut nothing off. The election only hid the outage, and the mark held nothing without it either. | The first open mark of such a switch holds a dead side if the other may regain its supply, or has in that outage. A side with no report in this term gets a suspended hold. |
| `late-open-beside-unmarked-supply` | The open was reported after an unmarked close had supplied its near side, which then had no recorded supply path. | The switch's own voltage counts as that supply. |
| `early-open-mark-of-unmarked-backfeed` (seed 5802201) | The tie, closed with no mark, was a segment's only supply. Its open mark preceded the open, so that segment was still live. | The mark gives a suspended hold to a live side that has no recorded path to a source. |

**Failed attempts.** Applying the first rule under a switching order stranded load in seed 52000115, where the completion stated that the tie had never moved. Counting an unreported far side that is logged as dead stranded it in default seed 109.

**Cost.** An open mark that only confirms a position, in a dead time or just after an election, can need a release.

**Test.** Those cases. The first failed in 7 of 11 runs and the third in 3, and now both pass.
