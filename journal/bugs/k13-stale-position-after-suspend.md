# A stale position passed as fresh after a suspend

Found by `fenmark fuzz` (seeds 81804852 and 81816326). The leader was suspended while both followers restarted. A follower then answered with a position from before the suspend.
A suspend of a majority had the same effect, and was a documented limit.

**Cause.** A status is dated by the stamp that it echoes. Each replica checked only its own clock, so it translated an earlier stamp of the leader as if the leader's clock had never stood still.
The check of the own clock also looked at the status's date, and not at the older stamp from which that date derives.

**Fix.** A date records from when on it relies on each clock, and counts for a read only if a peer has watched that clock since. The leader gives a new stamp to a controller whose date fails that test.
No peer can show a suspend of a majority, so two other clocks do:

- If the wall clock gains 500 ms on the monotonic one, earlier statuses are unknown.
- If the clocks of two switches in a row have gained, all earlier stamps are void. One switch is not enough, or one broken clock would blank every answer.

**What no fix covers.** If the wall clocks of a majority stop too, nothing that reaches the replicas differs from a run with no suspend, until the first reports arrive. Only a radio round trip for every read would close that window.

**Cost.** After a restart of all of a replica's peers, positions are unknown for up to two heartbeats instead of one. A forward step of the wall clock costs one heartbeat.

**Tests.** The two seeds, and `TestSuspendOfEveryReplicaLeavesNoStalePosition`.
