# A suspect behind a fuse kept a tie from restoring its clear neighbours

Found by `fenmark fuzz`, with two faults and no other failure. A fuse blew just before the breaker tripped. Two clear segments beyond the fused one stayed dead beside a free tie with no line test.

**Cause.** The fused segment is safe to energize through its fuse, so the planner required no line test for it. It planned to pick it up through the tie. The estimator refused that close, and the planner then gave up the whole tie.

**Fix.** If refusals leave no plan, the planner runs again and requires a line test for every unproved segment. It then opens the switch before the suspect.

**Why that is safe.** The estimator and admission check each close as before.

**Cost.** More runs of the planner in such an area.

**Test.** The regression case `suspect-behind-fuse-blocks-tie` in `internal/check/fuzz`.
