# A fuse that blew under backfeed left its segments `locating`

A tester (a model) saw it once on real processes, 3 s after the mark of a manual tie. The advice was to wait a few seconds, and it never changed.

**Causes.** The freshly marked tie ended the supply path, so it counted as a second switch that might have cut the supply, and the fuse was not inferred open.
Also, a segment that is joined to a switch in doubt was `locating` even if that switch has no controller.

**Fix.** Once the indications prove a trip, a manual switch is no alternative to a fuse behind it. With two fuses in series the doubt is real, and the cause is `position_unknown`, which asks for an inspection.

**Tests.** `TestFuseTripSoonAfterATieMarkIsLocated` and `TestNoSegmentAwaitsTheReportOfAFuse` in `internal/supervisor/execute`.
