# K27: a pickup was refused on a feeder with capacitors

Found by the fuzzer. The limit check gave 13,229 kVA for an 11,520 kVA feeder that no set of opens could overload.

**Cause.** The [interval sweep](../limit-check.md) combines the largest active flow with the largest reactive flow, although different opens cause them. Its bound of
reverse flow also neglects losses and voltage drops, and so overstates the capacitors' output.

**Fix.** If a rating fails that bound where flow reverses, the tree is solved exactly for each set of opens, with each segment at either end of its range of load.
The close is admitted only if every case keeps every limit. That covers the same states as the bound, and rests on the same convexity between the ends. Faults, tags and holds are checked elsewhere.

**Cost.** Up to 16,384 bus solutions for one enumeration. The first case has no open and the highest load, so an ordinary overload ends it after one load flow.

**Larger trees** have too many cases (seeds 300007978, 200082484 and 200114581). Along one direction of the complex plane, the flow is a sum of loads, losses and charging, so one pass finds its maximum over all opens and loads.
64 directions enclose every flow in a polygon. Losses and voltages come from the interval sweep, so this is an upper bound too. It is tried first, and costs 64 passes.
`TestLoadingBoundIsCloseAboveTheWorstExactCase` compares it with every case of 300 trees, and the case `large-feeder-with-capacitors` plays it.

**Still refused.** A pickup that really needs a capacitor which a later open
could remove is refused on purpose: any controller may open on its own, and no supervisor could then prevent the overload.

**Tests.** `TestRatingIsCheckedAtTheWorstExactCase` in `internal/supervisor/limits`, and the cases `pickup-depends-on-capacitor` and `source-bound-refuses-pickup` in `internal/check/fuzz`.
