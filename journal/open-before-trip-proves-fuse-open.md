# An unmarked open just before a trip makes an intact fuse count as open (open)

Found by `fuzz`, with seed 300073897. A crew opens a manual switch 88 ms before its feeder's breaker trips. Nothing senses the segment between that switch and a fuse.
The fuse is inferred open when the breaker reports its passage, before it reports its loss of voltage. Admission then counts a closed switch as open.

**Open.** The rule that infers it is not traced, and no fix was tried. The regression case of this name is expected to fail.
