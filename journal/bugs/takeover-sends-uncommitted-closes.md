# A takeover sent closes that had never committed

A soak on real processes found it (seed 42001, five replicas): a switch closed 2.42 s after the majority was lost, which breaks promise 5.

**Cause.** The leader survived, and released two closes 0.2 s after it had lost its majority. The takeover keeps a survivor's whole log, and took 1.7 s,
which is within a command's lifetime. The new leader found the closes pending, and sent them as any successor would. Closing was stopped,
and their admission had allowed for no other cluster. An open of a transfer went out the same way.

**Fix.** A command from before the latest unproved election, takeover or restore is sent only as a cancellation. That rests on the logged index of the
election, so it also binds a second leader within the lifetime. Dropping the entries instead would lose writes that the old majority may have acknowledged.

**Test.** `TestTakeoverCancelsTheCommandsInItsLog`. The soak passes with the same seed.
