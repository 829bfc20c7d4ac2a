# A simulated tie showed voltage on a collapsed segment

Found in a sweep of `fuzz --ordinary --practices --devices dnp3` (seeds 55000030, 55000290 and 55000379). It is an error of the plant, and the product is unchanged.

**Cause.** Each change in a region cleared the collapse on both sides of its boundary switches. A fault on the other side of an open tie thus gave that tie a supply and a second loss which no other switch of the segment saw.
The counts could not be matched, and the segment stayed `unproved`.

**Fix.** A region clears only its own sides.

**Test.** `TestFaultOnTheOtherSideOfATieEndsNoCollapse`.
