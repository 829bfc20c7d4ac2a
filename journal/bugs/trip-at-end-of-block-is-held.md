# A trip at the end of a block is held as a lockout by hand

**Open.** A tester (a model) found it on real processes. With the fault aimed at the half second in which a block ends, 11 of 64 feeders stayed held, against none at `ec8eac45`.

**Likely cause.** It is a cost of [holding a lockout by hand](lockout-by-hand-is-not-held.md). Only a confirmed block, or one in the present status, explains a lockout with a shot left.

**No fix was tried.** That fix stays, since a crew's lockout would otherwise be backfed.

**Test.** The case `trip-at-end-of-block-is-held` is expected to fail.
