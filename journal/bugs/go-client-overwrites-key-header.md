# The Go client replaced a key in the caller's header

Found by a tester (a model). A repeat with the same `Idempotency-Key` header was a new write.

**Cause.** The client looked for a key only in the request's options.

**Fix.** It generates one only if neither has one.

**Cost.** None.

**Test.** `TestKeyInTheCallersHeaderIsKept` in `api/client`.
