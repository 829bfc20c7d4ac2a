# A model change in a lost grid dropped its events at every replica

**Found by** a tester (a model), on real processes with 540,000 dead segments. The write was in no audit log, and the gap was permanent.

**Cause.** That entry has an event for each dead segment, and the limit of 500,000 unsaved events, which is meant for a hung disk, was fixed. So every replica dropped the same entry.

**Fix.** The limit grows by four events for each segment of the model.

**Cost.** With a hung disk at full size, about nine times the memory for unsaved events. Every replica [still drops most of them](unsecured-events-overflow.md) if that many await their securing.

**Test.** `TestUnsavedEventsOfEverySegmentAreKept`.
