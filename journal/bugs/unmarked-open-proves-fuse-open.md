# An unmarked open was taken for a blown fuse

- **Found by** `fenmark fuzz`, with switching procedures.
- **Symptom.** A crew opened a manual switch in series with a fuse. Before the mark, the closed fuse was logged as open, so a backfeed could have reached the segment between them.
- **Cause.** The fuse was the only switch on the path that could open by itself.
- **Fix.** With no sign of a trip, any silent switch, or one with no controller, may have cut the supply, so none is proved open.
- **Cost.** A blown fuse in series with a manual switch is not proved open if no switch sensed its fault.
- **Test.** `TestUnmarkedOpenProvesNoFuseOpen` in `internal/supervisor/execute/holds_test.go`, and the regression case `silent-hand-open-proves-neighbour-open`.
