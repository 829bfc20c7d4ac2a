# Two histories that reached the same term lost acknowledged writes

Found by a review (a model), and listed as a limit. It shows in the tests of `internal/replication` once the skip of terms is fixed.

**Cause.** A term and an index named an entry, and only chance kept two forks from one term.

**Fix.** Each skip has a random 64-bit id. [The design](../history-ids.md) has the options and the failed attempt.

**Cost.** See there.

**Test.** `TestHistoriesOfOneTermAreToldApart` in `internal/replication`, and the others named there.
