# The Go client cancelled a key that it had just made up

Found by a tester, which is a model, on real processes. `CancelWrite` with no key answered `cancelled` for a write that was in force.

**Cause.** The client put a random key in the header of every call.

**Fix.** Only a write gets one, so the server refuses the empty key. An error of unknown outcome names the key.

**Test.** `TestCancelWriteGetsNoGeneratedKey`.
