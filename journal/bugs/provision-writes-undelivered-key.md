# `provision` wrote a key generation that no replica had

Found by a tester (a model) on real processes. An `admin key add` had stayed staged, and the controller that got the new file was never heard.

**Cause.** `provision` used the directory's manifest, and did not deliver it.

**Fix.** It first completes a staged change, or warns if no majority answers. `key list` warns of a staged change too.

**Test.** `TestProvisionDeliversAStagedKeyGeneration` in `deploy`.
