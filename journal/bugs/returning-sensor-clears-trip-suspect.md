# A returning sensor clears the suspect of a possible trip

Found by a tester (a model). A fuse blew while the only controller behind it was silent. After an open mark upstream and an early tie mark, the late report cleared the suspect, and automation closed onto its fault.

**Cause.** The open mark had been compacted, so `boundUnreported` took the switch as open at the loss. The only supply path left was the tie, which cannot trip.

**Fix.** A switch with no controller may have conducted at a loss with a sag that may precede its dropped mark, unless a finding covers that loss.

**Cost.** Such a late report may leave more segments unproved.

**Test.** `TestReturningSensorKeepsATripSuspect` in `internal/supervisor/execute`.
