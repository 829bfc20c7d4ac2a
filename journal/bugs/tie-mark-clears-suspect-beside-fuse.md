# An early closed mark of a tie clears the segment beside a possibly tripped fuse

Found by a tester (a model) on real processes.

**Steps.** No switch has a line test. A segment has two laterals: one behind a fuse, and one behind a manual switch and then a fuse, with a manual tie at its end.
Put a fault at that end, so that both fuses show `possible_trip`. Open the manual switch, mark it open, and release the hold.
Mark the tie closed, open the backup's breaker, close the tie by hand, and release the backup.

**Seen.** The mark warns that a command would be refused, but the suspect leaves the outages. Automation then closes the backup's breaker onto the fault. With the mark after the close, the breaker stays open.

**Cause.** The estimate found a possible trip's suspects by walking the present positions from the segment to the fuse or to a sensor.
After the mark, that walk reached the backup's sensor, which cleared the segment.

**Fix.** The logged zone decides instead. A segment of it with no sensor and no later repair report is `unproved` for every supply that does not pass the fuse, whatever the positions and marks. The state indexes the zones by segment.

**Cost.** A suspect that a tie really supplies stays `unproved` until the fuse is inspected or the segment is reported repaired.

**Test.** `TestTieMarkKeepsTheSuspectBesideAFuse` in `internal/supervisor/execute`.
