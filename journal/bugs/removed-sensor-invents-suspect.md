# Removing a dead segment's only sensor made it unproved

Found by the regression case `seed-200056543`, under seed 4. A manual switch was inferred open, and the segment behind it was clear. A model change removed the segment's only controller, and it then needed a line test.

**Cause.** With no recorded loss left, the open switch implied a new one of unknown cause, which the carried finding did not cover.

**Fix.** An open implies no loss if it precedes a carried finding that cleared the measured outage. Any later open or trip still does, and the finding ends with the outage.

**Test.** That regression case, with `-regression-seeds 6`.
