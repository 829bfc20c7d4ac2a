# K27: three brief supplies lock a segment out, and a slow search exceeds 60 s (open)

Found by `fenmark bench`; see [retests](retests.md) and [slow switches](../slow-switches.md) for the attempts. Both cases are expected to fail in `TestRegressions` of `internal/check/fuzz`.

## `three-brief-supplies-lock-out`

No switch has a line test. Three backups in turn pick up a healthy segment, and each trips on its own new fault 330 ms later. The fourth tie stays open.

Protection may take up to 500 ms. So the readings also fit a fault in the segment whose current the ties' indicators missed, and a fourth close would then break promise 1.
The auditor assumes the exact trip time of 80 ms. A shorter allowance was tried in 4b2fd26, and broke promise 1. A dead time before the third supply removed no lockout.

## `slow-switches-exceed-storm-limit`

A radial trunk has 16 laterals, and its switches take 4 s. Seven laterals fail within 38 s, and the end of the trunk is restored after 66.5 s.

Each trip or failed test cuts the trunk again, and each cut costs a close of 4 s in series. Only dead closes could run in parallel, and they would bypass those switches' line tests.
That and three other variants were measured on full storms, and only the reservation horizon helped. No further attempt was made.
