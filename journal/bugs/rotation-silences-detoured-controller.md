# With two key generations, a controller with no uplink can fall silent

Found by a tester (a model) on real processes.

**Steps.** Run `key add`, and start the controllers with both generations. Cut one controller's uplink (`uplink_down`). It stays in contact through its neighbours.
Then run `key revoke` for a switch on another feeder, or `key add` again, or restart all replicas together.

**Seen.** Its position becomes `unknown`, an operator's open is refused, and a do-not-operate tag is not confirmed. A loss of voltage at the switch brought it back.
It does not happen if its key file has one generation, or after a rolling restart.

**Cause.** `ReplicaEndpoint.SetKeys` and a restart forget the controller's generation, so the leader polls in the oldest. The controller [takes that only as a poll](retired-key-still-commands-switches.md),
and `queueLeaderlessReply` ignores `UsesDetours`. The reply and the heartbeats go only by the failed uplink, so no replica learns the generation.

**Fix.** If such a poll used detours, its reply also goes through up to two neighbours, to the replica that polled. The poll still changes nothing else, so a retired key commands nothing.

**Cost.** Up to two more copies of a full report for each such poll.

**Test.** `TestReplyToAnOlderGenerationTakesADetour` in `internal/controller`.
