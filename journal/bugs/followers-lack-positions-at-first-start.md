# Followers answered `unknown` just after a new cluster was ready

Found by `fenmark fuzz`, with five replicas and a 2 ms radio. The cluster was ready 0.6 s after its first start, and two followers answered `unknown` for some switches for 2.5 s more.
Those were 58 of 1,036 states, against a limit of 5%. No answer was false.

**Cause.** A status echoes the leader's clock, and was dated only once, at its arrival. A follower that had no checked relation to that clock yet kept it undated until the controller's next heartbeat.
A restarted follower had the same window.

**Fix.** A query dates such a status again (`telemetry.Table.DateSample`). That is the bound that the status would get from a radio that delivered it now, and it is never later than the real arrival.

**Cost.** None.

**Tests.** `TestStatusIsDatedOnceTheClockThatItEchoesIsRelated` in `internal/supervisor/telemetry`, and `TestRegressions/followers-lack-positions-at-first-start`.
