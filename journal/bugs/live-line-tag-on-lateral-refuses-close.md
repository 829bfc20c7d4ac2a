# A live-line tag behind a fuse barred an operator's close

Found by a tester (a model), on real processes. The refusal called it a do-not-energize tag.

**Cause.** The search for the tags of a zone ignored their kind.

**Fix.** One rule, `Authority.isBlockedBy`, serves a tag's own segment and its zone. The close warns of the tag and
waits for its blocks, across an open fuse too.

**Cost.** None.

**Test.** `TestLiveLineTagOnALateralAllowsTheOperatorsClose` in `internal/supervisor/execute/request`.
