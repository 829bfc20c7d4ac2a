# A status from before a trip ended a silent recloser's possible trip

- **Found by** a tester (a model), on the real system, with about 100 silent controllers and a failover.
- **Symptom.** The segments behind a silent recloser left the list of outages, and automation closed onto the fault in one of them.
- **Cause.** While its silence timeout was restarted, the recloser's last status counted as proof that it had stayed closed.
- **Fix.** A closed status ends a possible trip only if it was sampled after that trip was logged.
- **Cost.** The segments stay listed until such a status arrives.
- **Tests.** The `recloser` cases of `TestFailoverKeepsASuspectBesideASilentController` and `TestCollectorReturnKeepsASuspectBesideASilentController`.
