# A change of the model ended a blown fuse's interruption

Found by a tester (a model). With the change in an outage of the trunk, the report ended the lateral's interruption at the trunk's return, or dropped the time before that outage.

**Cause.** The change divides the trunk's interruption into parts. The merge with the fuse's longer one took the first part's end. If the fuse was found during the outage, the first part kept the start that it had at the change.

**Fix.** Every part of an interruption that another one contains is dropped. A first part takes its start from its continuation, unless the change merged segments.
The tester's script still failed 1 of 3 runs after that. If the trunk's outage has been corrected, both interruptions were cut at the change, so only the first that the log has is cut now.

**Test.** `TestModelChangeInATrunkOutageKeepsTheInterruptionOfABlownFuse`.
