# A verdict falls after a new cabinet behind a silent switch

Found by `fuzz`, with seed 300105987. A repaired segment lies beside a silent switch. A minute later, the cabinet of a tie behind that switch is replaced.
The segment then needs a line test, and later with no new report needs none. It holds no fault in this case.

**Cause.** The rise was the error, not the fall. Only the tie's record proved that a lasting supply had ended the earlier outages of its live side, which the silent switch's record still holds. Without it they counted as open again, and the dead neighbour inherited one, until the new cabinet had been live for longer than a trip takes.

**Fix.** If the replacement of a record loses that proof, `startRecord` logs a clear finding that covers only the ended outages.

**Failed attempt.** A finding whose `FirstOutage` was the last ended outage let a later finding judge that outage again (`seed-200029307`). It is now the next number.

**Test.** The regression case of this name.

**Cost.** At most two more findings in the entry that replaces a record.
