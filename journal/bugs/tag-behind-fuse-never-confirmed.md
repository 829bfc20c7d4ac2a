# A tag with no boundary controller was never confirmed while a replica was down

Found by a tester (a model) on real processes.

**Cause.** Without every replica, a tag needed the witness of a boundary controller, and a segment behind a fuse has none.

**Fix.** The [quorum of witnesses](known-old-disk-loses-write.md) secures it. Such a tag has no second defence beyond that quorum.

**Test.** `TestTagWithNoControllerIsConfirmedWhileAReplicaIsDown`.
