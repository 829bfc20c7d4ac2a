# One damaged history failed the command

Found by a tester (a model). The first query that met a damaged table got Pebble's error, and the client tried no other replica.

**Cause.** Errors of a scan had no code. An event that failed only its own checksum did not mark the database as damaged either.

**Fix.** Every error of a scan is `unavailable`, and a failed checksum has the database set aside.

**Cost.** None.

**Test.** `TestDamagedEventSendsTheClientElsewhereAndIsCopiedAgain` in `internal/history`.
