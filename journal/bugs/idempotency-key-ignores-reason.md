# A reused key with another reason returned the first crew's tag

Found by a tester (a model). The second crew was told that its tag was placed.

**Cause.** A repeat was compared without its options, which hold the reason.

**Fix.** The reason must be equal too.

**Cost.** A repeat must pass the same `--reason`.

**Test.** `TestRepeatedKeyWithAnotherReasonIsRefused` in `internal/supervisor/execute`.
