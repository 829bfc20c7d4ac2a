# An outage above a blown recloser stranded the load beyond it

Found by `fenmark fuzz`, as default seed 43003068. A recloser with no controller cleared a fault, and the feeder tripped before the load beyond that fault had been picked up.

**Cause.** The faulted segment may be energized through its blown device, so it is only unproved. With its trunk dead too, nothing isolated it. Each plan from the tie then reached it from behind, and none was made.

**Fix.** The controllers of a segment whose fuse is known to have blown are opened, as around any located fault.

**Why it is safe.** It adds only opens of dead switches, and admission checks each close as before.

**Test.** `TestRegressions/outage-above-blown-recloser`.
