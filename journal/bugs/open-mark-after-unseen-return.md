# An open mark cleared a segment that a source's unseen return may have energized

Found by `fuzz`, in seed 82003943 of `--ordinary --practices`. A source is lost until the batteries of a feeder are empty. It returns onto a fault, and the breaker trips with no report.
A crew then opens a manual switch, and marks it. The segment behind it, with the fault, kept the proof of the earlier outage.

**Cause.** An unreported open doubted its two sides only if a switch in doubt lay on their supply path.

**Fix.** The breaker of a lost source whose breakers are all silent counts too.

**Cost.** Such a segment needs a line test if its own controllers are silent as well.

**Test.** The case `open-mark-after-unseen-return-of-source`.
