# A grant of an earlier cluster opened a switch under a confirmed tag

**Found by** a tester (a model), on real processes, after a new `init` with the controllers' state files kept.

**Cause.** The stored grant had a higher version than any of the new log. The controller refused the revocation, and the leader took the higher version as proof that it had arrived.

**Fix.** Version 3 of the state record holds a fingerprint of each key generation. A record that shares none with the key file is discarded. The grant of an earlier record is reported as version 0, so any leader replaces it. The leader confirms a tag only with a version that its own log has reached.

**Cost.** A controller that skips every generation of its stored record starts empty, which is safe.

**Tests.** Those of `internal/controller/storage_test.go`.
