# A lost response left a segment `locating` with no end

Found by a tester (a model), on real processes.

**Cause.** An adapter's history ended within a second after a trip. The rule for collapses awaited a later report of that supplier, but read its replaced record, which never advances.

**Fix.** A replaced record is not awaited. The segment is `unproved`, and its next action is a patrol. It stays dead, since a second fault may have begun in the lost interval.

**Test.** `TestRecordThatEndsJustAfterItsLossIsNotAwaited`.
