# With two key generations, a removed controller ignored its empty grant

Found by a tester (a model) on real processes: the controller opened its switch under a confirmed tag. [Obeying only the newest generation](retired-key-still-commands-switches.md) had just caused that.

**Cause.** A replica learned a controller's generation only from a status that it stored, and it stores none of a removed controller. After a restart or a change of keys, it used the oldest for good.

**Fix.** The empty grant is sealed in the generation of the report that it answers.

**Test.** `TestRemovedControllerLosesItsGrantDuringAKeyRotation` in `deploy`.
