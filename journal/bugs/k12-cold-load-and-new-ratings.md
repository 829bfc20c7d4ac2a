# The cold-load bound after a close by hand, and new ratings

Found by the developers (models): [the bound's own account](../cold-load-bounds.md) names two ways in which it could be too low after a close by hand,
and the manual said that new ratings are not checked against the present load.

**Cause.** Only a changed current had a feeder checked. The bound had no check of its own, since the auditor sees a low one only if a rating also binds.

**Fix.** A model change now [checks every feeder](no-relief-after-forecast-raised.md). The bound needed no change: it now comes from the numbered outages in the
switches' own events. The truth monitor compares it with the plant each second, once a switch in contact has reported the outage's end. 3,000 seeds, each with a
probability of 0.8 for crews, for switches with no controller and for varied cold load, showed no low bound. With the bound lowered by 3%, 23 of 60 seeds fail.

**What no fix covers.** An outage that no controller senses and nobody reports has no logged cold load. Its current counts once it is measured.

**Tests.** `checkColdLoad` in `internal/check/truth`, which every fuzz case runs, and `TestRatingBelowTheNormalLoadIsLogged` in `internal/supervisor/execute`.
