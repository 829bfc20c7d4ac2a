# A leader kept polling through its dead link after a working one had returned

Found by `fuzz`, with seed 400030647. No running replica receives from the field, and the radio has a median delay of 400 ms. A replica with a working link restarts, and a finished plan showed as applied 6.3 s later.

**Cause.** The leader used a follower's link only after four probes had timed out on its own and succeeded on that one. That took 3.3 s, although the leader had had no reply for 4 s before.

**Fix.** After 12 requests and a reply timeout with no reply, the leader sends commands and urgent polls through a replica that has had a reply from that substation since.

| case | late runs before, in 200 seeds | after |
| --- | --- | --- |
| `only-field-link-returns-on-slow-radio` | 3, and the original seed | 0 |
| `lossy-leader-on-slow-radio` | 3 | 2 (seeds 42 and 134) |

**Failed attempt.** Counting a follower's answer to a probe at once left the first case at 4 late runs.

**Cost.** One more hop while the leader gets no reply.

**Test.** `TestRegressions/only-field-link-returns-on-slow-radio` in `internal/check/fuzz`.
