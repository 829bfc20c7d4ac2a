# A blown fuse was lost with its cabinet's history

**Cause.** A passage with no loss of voltage waited for the next heartbeat, and then 2.5 s more for its examination. An adapter ends its history at a loss within 5 s of a flag, and the new record replaced the passage.

**Fix.** Three changes were needed, and the case still failed after each of the first two. The leader examines a record's passages before it replaces the record. A controller reports a latched flag unasked. The leader examines it after one sensing window, which polls for the reading that outlasts it.

**Result.** The case passes under 20 seeds. Of seven other DNP3 seeds with an unlisted lateral, five still failed after the first two changes. Four of those have two faults within 0.2 s, which one flag cannot show.

**Test.** The regression case `new-cabinet-drops-unexamined-passage`.
