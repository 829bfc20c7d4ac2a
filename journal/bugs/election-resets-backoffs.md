# Each election reset the pauses between transfers and retests

**Found by** a model's reading of the code. In simulation, a new leader interrupted the customers of a failed transfer again within the minute's pause.

**Cause.** The counts and the pauses were in the leader's memory. A change of the model reset them too.

**Fix.** They are fields of the dead segment's record, with its incident and a log time.

**Cost.** One more segment record in the entry that starts a transfer or a retest.

**Test.** The story `capacity/failed-transfer-then-elections`.
