# A probe that tested nothing counted as the one test

- **Found by** a tester (a model), on real processes.
- **Symptom.** A probe failed at a stuck or silent switch, and the next was refused as already done.
- **Cause.** The segment was marked as probed at the release of the command, and never unmarked.
- **Fix.** A result that proves that no test happened clears the mark. An unknown result keeps it.
- **Cost.** None.
- **Test.** `TestProbeThatTestedNothingCanBeRepeated` in `internal/supervisor/execute/stuck_test.go`.
