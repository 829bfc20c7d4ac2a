# A failed test omitted the segment beyond a silent tie that an order had closed

Found by `fuzz`, in seed 612000440 of `--ordinary --practices --with fuses,crews,late-datagrams,batteries`. A crew closes a silent tie under an order, and a recloser's shot then fails its test.
The completion of the order made no suspect of the dead segment beyond the tie, so a switch with no line test could have energized a fault there.

**Cause.** Only a reported close by hand or a closed mark extended an earlier test.

**Fix.** A completed order's close that the switch has not reported counts as a close by hand. It also counts as a possible loop when the origin of an outage is sought.

**Cost.** Each test since the end of the tie's record gains the dead segments beyond it, which then need a line test.

**Test.** `TestCompletedOrderExtendsAnEarlierFailedTest`.
