# The upgrade tests passed only until the machine restarted

Found by `.ci/run` after a restart of the machine. Two tests of `6ad9d68`'s data expected an interrupted plan to finish, and its segments were listed as `unreported_line_test`.

**Cause.** The test was wrong. A simulated cabinet keeps its events only under the boot id that saved them, and the fixture holds that of its recording. On any other boot the cabinets are new, and waiting for a patrol is correct.

**Fix.** The tests set the boot id, and run once for each case with its exact result. The case with no reboot is skipped in a machine's first 28 minutes, since the cabinets' clock would run backwards.

**Test.** The tests of `runForEachRelease` in `deploy`.
