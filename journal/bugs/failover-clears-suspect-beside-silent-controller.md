# A new leader counted a silent controller as a sensor

- **Found by** a tester (a model), on the real system.
- **Symptom.** The only sensor of a possible trip's suspect was silent. A new leader closed onto its fault 0.7 s after the failover.
- **Cause.** Every controller counted as a sensor until it was found silent, which takes three polls. An election, a change of the model and the return of a collector each restart that timeout.
- **Fix.** A controller counts as a sensor only once it has sent a status since the timeout restarted (`MayBeSilent`). The rules for which a missing sensor is the less restrictive case still wait for the timeout (`mayHaveSensor`).
- **Withdrawn.** `MayBeSilent` in `extendFindings` let a closed mark just after an election spread a fault across working controllers, which stranded load (seed 7700693).
- **Cost.** Such a suspect waits for the first status of one of its controllers.
- **Tests.** The `sensor` cases of `TestFailoverKeepsASuspectBesideASilentController` and `TestCollectorReturnKeepsASuspectBesideASilentController`.
