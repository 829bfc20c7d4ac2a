# Several writes printed no effect

Found by a tester (a model). `return-to-normal`, `probe`, `mark`, `mode`, `forecast` and `closing` printed only their version.

**Cause.** `predictEffects` had no case for them.

**Fix.** Each has one, and the receipt keeps the result.

**Cost.** A longer receipt.

**Test.** `TestEveryWritePrintsItsEffect` in `internal/console`, and `TestProbeHasAnEffect` in `internal/supervisor/execute`.
