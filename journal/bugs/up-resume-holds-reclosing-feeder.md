# `fenmark up` resumed a recloser in a dead time as held

It was a regression of the hold of a [lockout by hand](lockout-by-hand-is-not-held.md).

**Cause.** The simulated plant saves no timers, so the recloser resumed as locked out, with its old events. Those showed an unused shot, which only a person explains.

**Fix.** A switch that stopped in a dead time resumes as a new cabinet, as it does after a crash. The supervisor is unchanged.

**Rejected.** Resuming the sequence would close the switch later than its neighbours' clocks allow, which the leader takes as proof of a lockout.

**Test.** `TestUpResumesADeadTimeWithNoHold` in `internal/sim/launch`.
