# K6: holds that raced a trip were missed

- **Found by** `fenmark fuzz`, seeds 82014409, 82114520, 81631786 and 930072554.
- **Symptom.** Automation supplied the segments behind a person's open, or closed its switch.
- **Cause.** In three seeds, a trip within milliseconds of the open revoked the hold. In 81631786, the auditor matched a grant's open to a cancelled request.
- **Fix.** See [known-hold-ends-40s-after-trip](known-hold-ends-40s-after-trip.md). The trace now names the plan of an operator's move, and the auditor requires no hold for a request that failed. That also ends its false report on 930049958 (K25), where a command ran 16 s after its request.
- **Cost.** As there.
- **Test.** The four seeds, and `grant-completes-cancelled-operator-open`, in `internal/check/fuzz/testdata/regressions`.
