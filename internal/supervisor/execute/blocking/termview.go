package blocking

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	FindAwaitedLockout(segment grid.SegmentIndex) grid.SwitchIndex
	FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex
	FindInterruptedWith(sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool) []grid.SegmentIndex
	GetCloseDelay() time.Duration
	GetSettledTime(sw grid.SwitchIndex) time.Duration
	GetTimeSinceSupply(segment grid.SegmentIndex) time.Duration
	HasReclosing() bool
	IsDeadSwitch(sw grid.SwitchIndex) bool
	IsLogged(sw grid.SwitchIndex) bool
	IsLoggedUntil(sw grid.SwitchIndex, until time.Duration) bool
	ListPossibleSupplySwitches(segment grid.SegmentIndex) []grid.SwitchIndex
	NewCommand(sw grid.SwitchIndex) *statepb.Command
	StampLogTime() time.Duration
	WakeSwitch(sw grid.SwitchIndex)
}

// termView is this stage's access to the term.
type termView struct {
	*term.Data
	termServices
}

func newTermView(t *term.Term) *termView { return &termView{(*term.Data)(t), t} }
