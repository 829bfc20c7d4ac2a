# A distant leader kept leading for 11 s after the others' field links had returned

Found by `fenmark fuzz`, under 1 of 40 further seeds of `distant-leader-after-field-links-recover`. Followers refused over 5% of queries meanwhile.

**Cause.** The leader probes a recovering link quickly, but did so only once the earlier failures had left its score. That took about 8 s at the routine pace.

**Fix.** The quick probes begin with the first run of answers.

**Test.** `TestRegressions/distant-leader-probes-slowly` in `internal/check/fuzz`.
