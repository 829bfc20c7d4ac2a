# A close reached an order behind an early open mark

The fuzzer found it, in seed 81005571 of `--ordinary --practices --with crews,orders,live-line-tags` at `24ebe467`. Seed 42003262 at `e2f1adbd` had the same description.

**How it showed.** A manual switch was marked open and still closed. After a trip, automation closed the breaker, and so energized the zone of an open order two switches beyond that mark.

**Cause.** Admission checked the segments beyond an unproved mark only for faults, loops and load. An order extends across the marks of its own zones, but not across a switch with a controller.

**Fix.** Only an operator's own close may reach a segment under an order through such a mark. The case failed with each of 4 seeds before, and with none of 8 after.

**Cost.** The supply side of the mark waits with the cause `open_mark` until that is attested.

**Test.** `TestNoAutomaticCloseReachesAnOrderBehindAnUnprovedOpenMark`.
