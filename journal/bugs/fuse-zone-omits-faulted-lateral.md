# Behind a blown fuse, the segment that held the fault was called healthy

Found by a tester (a model) on real processes. A manual switch joined two segments behind the fuse. Only the first was listed, and after its repair report a line test met the fault in the second.

**Cause.** With unmeasured segments on the fuse's supply side, the zone extends past the fuse. The rule for that case looked only at a segment's own switches.

**Fix.** It looks at the whole part of the zone on the segment's side of the fuse, if a switch there observed the loss.

**Cost.** Each segment of that part needs its repair report, as in any other zone.

**Test.** `TestFaultBehindABlownFuseCoversItsWholeZone` in `internal/supervisor/execute`.
