# Negative generation hid load

Found by a tester, which is a model, on real processes. A 3 MW dispatchable load became `gen_kw: -3000`, which no limit check counted. A pickup reached 183% of a rating.

- **Cause.** The readers added every generator to generation, and the limits count gross load.
- **Fix.** The importer takes a generator that only consumes as load, at a slack bus too. The model also counts a negative `gen_kw` as load, which protects files that were imported earlier. Refusing such files would have kept existing clusters from starting. The model still encodes the listed values, so its digest is unchanged.
- **Cost.** That load now follows the forecast and has cold load.
- **Test.** `TestNegativeGeneratorIsLoad`, `TestNegativeGenerationIsLoad`.
