# Viewers' uploads blocked an operator's compressed write

Found by a tester (a model) on real processes. Five viewers filled the budget for bodies. A gzip `PlaceTag` of 300 bytes was then refused as `STALE`.

**Cause.** A body with any encoding header counted at 1,032 times its length, which exceeded the token's reserve.

**Fix.** The operators' writes have their own budget, which costs up to 64 MiB more. The encoding `identity` counts at its length.

**Test.** `TestViewersUploadsBlockNoCompressedWrite` in `internal/server`.
