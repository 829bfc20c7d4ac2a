# Two flags of the cabinet programs read a leading zero as octal

Found by a developer (a model) who fixed the same mistake in `fenmark`. `fenmark-adapter --sense-ms 040` meant 32 ms, and `fenmark-controller --replicas` was read the same way.

**Cause.** Package `flag` infers the base.

**Fix.** Both are an `input.DecimalFlag`.

**Cost.** `0x10` is refused.

**Test.** `TestDecimalFlagReadsNoOtherBase` in `util/input`.
