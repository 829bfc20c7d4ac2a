# `admin backup` did not repeat a failed download

**Found by** a tester (a model), on real processes. Under failures of replicas, 3 of 63 attempts exited with status 3 within 3 s, although `--timeout` was 15 s.

**Cause.** The client retries no stream, and the command downloaded the state once.

**Fix.** Until `--timeout`, the command finds the leader and downloads the state again after each error that the client would retry. The download of the history is unchanged: it tries each serving replica once.
The tester's run was not repeated.

**Cost.** A failure that lasts is reported at the timeout.

**Test.** `TestBackupRepeatsABrokenDownload` in `deploy` fails without the fix.
