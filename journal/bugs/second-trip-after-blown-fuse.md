# An earlier passage kept a late report from clearing a segment

- **Found by** `fenmark fuzz`.
- **Symptom.** A breaker tripped 1.5 s after a fuse behind it blew. A late report showed that the current had left through a tie, but a segment with no sensor stayed a suspect.
- **Cause.** A carried finding keeps a count of passages, which late reports complete. None was kept, since the breaker's record also held the passage of the fuse's fault.
- **Fix.** The count ignores a passage that is too old to belong to the loss, unless a switch among the counted segments can trip (`estimate/partialcount.go`).
- **Safety.** With no such switch, all of those segments stayed live after the earlier passage, so its fault lay outside them. The later current must still have entered once and left. No tag or hold is touched.
- **Test.** `TestRegressions/second-trip-after-blown-fuse` in `internal/check/fuzz`.
