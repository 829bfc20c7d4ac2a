# systemd never restarted a program that had panicked

Found by a tester (a model) on real processes. A failed creation of a file ended a replica with status 2.

**Cause.** The units of the replica, the controller and the adapter take status 2 for an invalid file. The Go runtime uses it for every panic and fatal error.

**Fix.** Those units set `GOTRACEBACK=crash`, so the runtime aborts, and `LimitCORE=0`, since a core would hold keys.

**Cost.** Installed units must be replaced. No test runs systemd itself.

**Test.** `TestUnitsRestartAProgramThatTheRuntimeHasEnded` in `deploy`.
