# An open mark of an open tie stranded a pickup

Found by a tester (a model) on real processes, in 3 of 3 runs. The release restored that load in 6 s.
A manual tie that had always been open was marked open. A third feeder's breaker fell silent, and a pickup from the tie's feeder then stayed `close_refused`. Nothing named the mark.

**Cause.** The mark makes the tie "either" until it is proved, and two live sides never prove it. Every recloser on the path through it then had to be blocked, even one that only backs up another.
That refusal was no `OpenMarkError`, so neither the cause nor the next action named the mark.

**Fix.** On each possible path, only the nearest protection with a controller must be blocked, as on the recorded one. If a mark alone causes the refusal, the planner avoids that close, and a segment that still waits has the cause
`open_mark`. The effect of such a mark says what it does, and names the release.

**Not taken:** ignoring an open mark of a switch that is recorded open. A crew that closed the tie with no mark, and marks its open early, gives the same record.

**Cost.** One more walk, up to the nearest protection, for a close with no line test whose supply has a second possible path.

**Tests.** `TestSilentBackupBeyondAnOpenMarkDelaysNoPickup` and `TestSilentRecloserBeyondAnOpenMarkAsksForTheAttestation`.
