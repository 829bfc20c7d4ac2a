# The auditor demanded a pickup that fits only with load above the forecast

Found by the fuzzer. At scale 0.1, capacitors put 16,423 kVA on a 14,000 kVA source in the normal state, and more after a fault had removed load.

**Cause.** When one feeder's load rose by 44%, it offset enough of that for the auditor to call a path feasible. At the forecast's load, the source still exceeded
its normal-state value. The supervisor was right to refuse, since the excess load can end at any time.

**Fix.** Where flow can reverse, the auditor requires a path to keep the limits both with and without the excess load.

**Cost.** The auditor's time limits no longer cover such paths. No safety check changed.

**Test.** The case `clear-load-stays-off-at-light-load` in `internal/check/fuzz`.
