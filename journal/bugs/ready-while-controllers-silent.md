# The cluster was ready while most controllers were silent

**Found by** a tester (a model), on real processes.

**Cause.** `ready` counted the grant in each controller's last status, however old that was.

**Fix.** A controller counts as granted only while it is in contact, holds exactly the committed version, and reports no higher inhibit register. The cached count is discarded when any grant version rises.

**Cost.** `status --wait ready` waits for as long as one controller is silent.

**Test.** `TestSilentControllerIsNotGranted`.
