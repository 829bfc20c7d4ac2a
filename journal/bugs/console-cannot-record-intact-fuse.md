# The console could record an inspected fuse only as open

Found by a tester (a model). The `possible_trip` alarm of an intact fuse could be ended only with a false record.

**Cause.** The console offered only the opposite of the last known position, and a next action had one position.

**Fix.** A switch with no controller offers both positions, and so does a next action with `needs_inspection`.

**Test.** `TestInspectedFuseCanBeRecordedAsIntact`, in a browser.
