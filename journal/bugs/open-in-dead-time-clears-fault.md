# An open by hand in a dead time cleared the fault behind it

Found by `fuzz --ordinary --practices`.

**Cause.** A fault is not listed during its sequence, so the reclose that seemed to clear it left no trace for the late open mark.

**Fix.** The open mark reinstates a fault that the sequence's indications had placed behind that switch.

**Cost.** An open mark within 24 h of a temporary fault behind that switch makes its segment a suspect.

**Tests.** The cases `open-by-hand-in-dead-time` and `fuse-pulled-in-dead-time`.
