# The flag of an indicator that was marked bad cleared a fault

**Found by** a tester (a model), on real processes.

**How it showed.** An indicator that flagged falsely was marked bad. Its flag still balanced the entry of the faulted segment before it, and the breaker closed onto the fault.

**Cause.** The second count, which ignores marked indicators, only declared the indicator absent. Its flags were still read, so a mark covered a miss and not a false flag.

**Fix.** That count drops the flags. If it cannot clear the segment for want of a report, the segment is unproved.

**Failed attempts.** Applying every result of that count stranded `bad-indicator-on-tripped-breaker`, where only the number of entries is unknown.
With the full trip allowance, a supply of 480 ms did not end the doubt in `indicator-mark-before-second-trip`. The flags clear such a segment too, so that count now takes a usual trip time.

**Cost.** A segment that only a marked indicator clears needs a line test.

**Test.** `TestFalseFlagOfABadIndicatorClearsNothing`.
