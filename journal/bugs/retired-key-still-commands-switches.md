# A retired field key still commanded every switch

Found by a tester (a model) on real processes. After a whole rotation, a mock replica with the old master secret closed a switch onto a confirmed tag.

**Cause.** A key file from the middle of a rotation has both generations, and the controller obeyed each for good. `key retire` changes only the replicas.

**Fix.** A controller obeys only its newest generation. It takes a message in an older one as a poll, so a replica that has not heard it yet still learns which to use.
Storing the oldest valid generation at the controller lost: an empty disk would revive the key.

**Cost.** During a rotation, the first message of a replica that has not heard the controller since its start, or since a change of keys, takes one more round trip.

**Test.** `TestOlderKeyGenerationOnlyPolls` in `internal/controller`.
