# A fault was cleared if its current came from an unrecorded side, past a switch with no indicator

Found by `fuzz`, in seed 611001586 of `--ordinary --practices --with reclosing`. A crew transfers a section to another feeder, and marks both moves late.
A recloser trips for a fault two segments away, beyond a switch with no indicator. Only the nearer segment was `faulted`. The one with the fault stayed clear, also after the marks.

**Causes.**

1. The recorded supplier had flagged nothing, which cleared the segment before the recloser's report. A late entry reopened only the adjacent segment.
2. A recount cleared it again. The proof that traces the supplies ignored an entry beyond a switch that supplies nothing on record.
3. If the recloser has no indicator either, its late trip reopened nothing.

**Fix.** A newly located fault reopens the outages beyond each closed switch with no indicator. That proof yields to any entry into the joined zone. The trip of a switch with no indicator counts as a late entry.

**Attempts.** With the first and the third change alone, all four variants of the test still failed.

**Cost.** One more count of each such neighbour.

**Test.** `TestLateEntryReopensTheZoneBeyondASwitchWithNoIndicator`.
