# A hung disk stopped a controller altogether

**Found by** a tester (a model), on real processes. The controller neither reported, opened nor isolated, although it does all three on a disk that returns errors.

**Cause.** Its one goroutine waited for each save. A hung write also held the lock that every send takes.

**Fix.** A save runs in its own goroutine, and fails after 1.5 s. Later saves fail at once until it has ended. Writes and sends share the lock.

**Cost.** A close whose save takes over 1.5 s is refused, where it had up to 1.95 s. The first hung save delays the controller by 1.5 s. A disk that hangs at boot still stops it.

**Test.** `TestHungDiskBlocksNoOtherEffect`.
