# A retired field key still commands every switch

Found by a tester (a model) on real processes, with a mock replica that held the old master secret.

**Steps.** Keep the field secret from a replica's manifest, as after a theft. Replace that replica, run `key add` and `provision`, restart the controllers, and run `key retire`.
Open a switch, and tag the segment behind it. Through the gateway, send its controller a poll and then a close, both sealed in the retired generation. The poll's cleartext reply gives the boot, time and term.

**Seen.** The switch closes onto the confirmed tag. It does not if the key files are written and installed a second time, after `key retire`.

**Likely cause.** A key file written during the rotation holds both generations, and `ControllerEndpoint.findKey` accepts either. `key retire` changes only the replicas, and neither it nor the docs ask for new files.

**Open.** `TestRetiredGenerationCarriesNoCommand` in `internal/controller`. A fix that announces the retirement in a grant must add that grant to the test.
