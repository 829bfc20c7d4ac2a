# Nearly half of the controllers heard a new mode later than 2 s

**Found by** a tester (a model), on real processes. Faults 2 s after `mode disabled` opened 7 to 15 switches under grants.

**Cause.** A new grant left only with the answer to the controller's next heartbeat, up to 4 s later.

**Fix.** A commit that raises a grant version makes its controllers due for a poll, which carries the grant and is repeated until it is answered. A new leader does the same for each grant that is missing. These polls share the limits of those for lost heartbeats, so they wait for a restoration on the same collector.

**Cost.** One more exchange with each affected controller. At 256 kbit/s the limit is about 160 controllers a second on each collector, so a system-wide change on a larger or narrower one still takes over 2 s.

**Test.** `TestGrantsLeaveAtCommit`.
