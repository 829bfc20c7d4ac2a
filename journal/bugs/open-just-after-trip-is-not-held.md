# An unmarked open just after a trip is not held

Open. The fuzzer found it, in seed 81002802 of `--ordinary --practices --with crews,orders,live-line-tags` at `24ebe467`.

**How it shows.** A crew closes a manual tie with no mark. A temporary fault trips one breaker of that loop and clears, so the tie carries the load. The crew opens it 90 ms later, again with no mark, and automation restores that load.
5 of 8 seeds fail. With the open 153 ms or more after the trip, none does. `sense_ms` is 60.

**Cause.** The loss falls within the sensing window of the trip, which then explains it. The tie is recorded as open, so it is no border of that outage.

**Not tried.** The neighbour's indicators show current that entered a live zone beside the tie and met no trip, which could prove the close. Every outage beside a manual tie would then have to await those reports.

**Test.** The case `open-just-after-trip-is-not-held`, which is expected to fail.
