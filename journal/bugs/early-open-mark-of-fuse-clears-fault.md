# A fault behind an early open mark counted as clear

Found by `fuzz --ordinary --practices`, in seed 730002795. A fuse was marked open before a fault behind it tripped the breaker, and was pulled in the dead time.
That seed fails only until the trip's first report. 64 variants of it, written by a model, showed two lasting failures: behind a second fuse, and while the breaker was silent. The lateral then stayed clear for good, in 12 variants.

**Cause.** Fault location took the open mark as open. An older rule, for closes with no mark, restricted only what lies directly beside a located segment.

**Fix.** Every outage of a zone that its counts do not clear restricts the unsensed segments beyond its unproved open marks. That includes an outage which a reclose has ended before any count.

**Cost.** Such a lateral needs a line test or a repair report. Until its mark is attested, a close of its trunk with no line test waits as `open_mark`.

**Test.** `TestOutageOfTheTrunkRestrictsWhatLiesBehindAnEarlyOpenMark`. `TestUnmarkedCloseBesideAnUnmarkedOpenHidesNoFault` was an expected failure, and passes.

**Limit.** The case `early-open-mark-of-fuse-clears-fault` still fails between the trip and its first report, for about 0.1 s. The lateral is then logged as dead and clear, and its trunk as live. No controller borders the lateral, so no command can reach it meanwhile.
The log is the same as with a true mark and no fault. To pass, a lateral would have to be restricted from its mark on, so that every pulled fuse needs a repair report. That was rejected by reading, and not built.
