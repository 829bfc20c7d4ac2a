# Admission did not check a pickup that a grant's open cuts short

A lead from a review, which no seed showed.

**Cause.** Beside a suspect, the controllers may locate a fault that the leader cannot, and open before the close ends. Less load can raise a voltage, or unbalance the phases.

**Fix.** Admission checks those limits with that switch open too.

**Tests.** `TestAdmissionAllowsForAGrantsOpenOnlyBesideASuspect`. It checks that the switch may be open, and no test shows a refusal that follows from it.
