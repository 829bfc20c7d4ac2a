# A recloser's trip onto a bolted fault left its load side clear

Found by `fuzz --devices dnp3 --ordinary --practices --with voltage-collapse`, seed 54000419. A tie then closed onto the fault.

**Cause.** A breaker's shot brought voltage only to the source side of a recloser with no indicator, which tripped. The adapter took the loss on that side for the trip's own, and recorded no supply on the load side.

**Fix.** It keeps the time of the last loss for each side, and records the hidden supply on each side that had none.

**Cost.** None was seen.

**Test.** The case of the same name. Of 16 runs, 6 closed onto the fault and all left load dead; now none does either.
