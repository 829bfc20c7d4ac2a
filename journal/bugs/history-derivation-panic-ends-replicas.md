# A panic in the derivation of events would end every replica

Found by a tester (a model), by reading the code. No entry is known to cause one.

**Cause.** `Recorder.Run` derived events outside its `recover`.

**Fix.** An entry whose derivation panics becomes a gap, and is logged.

**Cost.** None.

**Test.** `TestEntryThatCannotBeDerivedIsAGap` in `internal/history`.
