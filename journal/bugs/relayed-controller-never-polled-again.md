# A relayed controller that fell silent was never polled again

**Found by** a tester (a model), on real processes.

**Cause.** The leader stopped polling a silent controller, and waited for its next heartbeat. Heartbeats take no detour, so with a failed uplink none came, even after the neighbours' links had returned.

**Fix.** A silent controller gets one poll, with a detour, every two heartbeat periods, at the lowest priority.

**Cost.** Two short datagrams in about 6 s for each silent controller, within the existing limits on such polls.

**Test.** `TestSilentControllerIsFoundAgainThroughItsPeers`.
