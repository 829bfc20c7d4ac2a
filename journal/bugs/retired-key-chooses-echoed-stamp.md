# A retired key chose the stamp that dates a status

Suspected by a tester (a model) from the code, and shown at the controller in a unit test.

**Cause.** A controller [answers a message in an older generation](retired-key-still-commands-switches.md), and echoed its stamp under the newest key.
The holder of a retired key could ask with a future stamp, and delay the reply. Only a replica with an earlier status of that cabinet would notice.

**Fix.** Such a reply echoes the leader's last stamp in the newest generation, or none. It still shows the replica which generation to use.

**Cost.** During a rotation, a replica's first proof of freshness can take one more poll.

**Test.** `TestOlderGenerationCannotChooseTheEchoedStamp` in `internal/controller`.
