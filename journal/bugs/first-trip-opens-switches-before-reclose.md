# A first trip started the isolation

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. Two sectionalizers began to open 0.14 s after a first trip, and the reclose met them, in 4 of 4 runs.

**Cause.** A status of the recloser ruled out a trip if it was sampled after the report of the outage. It can lag the trip by `sense_ms`.

**Fix.** `FindAwaitedLockout` adds that time.

**Cost.** Behind a closed recloser that did not trip, as after a blown fuse, automation starts `sense_ms` later.

**Test.** The case `slow-breaker-sensor-hides-first-trip`.
