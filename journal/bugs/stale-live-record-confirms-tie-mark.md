# A stale live record confirms a tie mark

Found by a developer (a model), in variants of crew sequences. A fuse blew while the controllers on both sides were silent. An early tie mark ended the `unproved` verdict, and automation closed onto the fault.

**Cause.** `hasOnlyMarkedSupplies` took the record of the silent switch, which ended live, as a measured supply.

**Fix.** Beside a closed mark, only a controller in contact shows a supply.

**Cost.** Such segments stay unproved until a repair report or a reported supply.

**Test.** `TestStaleLiveRecordConfirmsNoTieMark` in `internal/supervisor/execute`.
