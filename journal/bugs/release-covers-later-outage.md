# An earlier release freed a later open by hand

Found by a tester (a model), after a restore, and after a restart whose gateway came late. A released segment had supply again, a crew opened its switch, and automation closed a tie onto it.

**Cause.** A release stayed in force unless a supply was proved to follow it. Log time had stood still, so the supply could not be dated after the release.

**Fix.** Once an outage has ended, the release stays only if the present outage provably began before it.

**Cost.** A release whose order is unknown may have to be repeated.

**Test.** `TestReleaseDoesNotCoverAnOpenWhileLogTimeStoodStill` in `internal/supervisor/execute/observe`.
