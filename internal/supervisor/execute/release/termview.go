package release

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	AwaitsOperatorOpen(segment grid.SegmentIndex) bool
	BoundLossTime(e *estimate.Estimate, segment grid.SegmentIndex) time.Duration
	BoundNextSupply(segment grid.SegmentIndex) time.Duration
	CheckSourceLoad(segment grid.SegmentIndex) error
	FindAwaitedLockout(segment grid.SegmentIndex) grid.SwitchIndex
	FindDeadComponent(segment grid.SegmentIndex) []grid.SegmentIndex
	FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex
	FindInterruptedWith(sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool) []grid.SegmentIndex
	FindSharedEstimate(segments []grid.SegmentIndex) *estimate.Estimate
	FindUnloggedLoss(sw grid.SwitchIndex) *switchio.Event
	GetBreakerSource(sw grid.SwitchIndex) grid.SourceIndex
	GetSourceSide(sw grid.SwitchIndex) grid.Side
	GetLifetimeExtension(sw grid.SwitchIndex) time.Duration
	GetSettleDelay(sw grid.SwitchIndex, travelTime time.Duration) time.Duration
	GetSettledTime(sw grid.SwitchIndex) time.Duration
	GetTimeSinceSupply(segment grid.SegmentIndex) time.Duration
	HasReclosing() bool
	IsDeadSwitch(sw grid.SwitchIndex) bool
	IsDebugging() bool
	IsLogged(sw grid.SwitchIndex) bool
	IsStale(segment grid.SegmentIndex) bool
	LacksLaterSupply(sensor grid.SwitchIndex, segment grid.SegmentIndex) bool
	IsTagLossExcluded(segment grid.SegmentIndex, isChecked func(grid.SwitchIndex) bool) bool
	IsUnderWay(sw grid.SwitchIndex) bool
	MayHaveLostTag(sw grid.SwitchIndex) bool
	MayLackLineTest(sw grid.SwitchIndex) bool
	MayTestLine(sw grid.SwitchIndex) bool
	ListPossibleSupplySwitches(segment grid.SegmentIndex) []grid.SwitchIndex
	ListUnreserved(isClosed func(grid.SwitchIndex) bool, energized []grid.SegmentIndex) []grid.SegmentIndex
	NewCommand(sw grid.SwitchIndex) *statepb.Command
	NewEstimate() *estimate.Estimate
	NewLoadView(since time.Duration) term.LoadView
	RefreshUtilityLoad(maxAge time.Duration)
	ReserveUtilityLoad(energized []grid.SegmentIndex)
	ResolveLossTime(segment grid.SegmentIndex, lostAfter time.Duration) time.Duration
	RunTracked(taskCount int, run func(own *term.Term, task int)) []state.ReadSet
	SetLossTime(segment grid.SegmentIndex, lostAfter time.Duration)
	StampLogTime() time.Duration
	ToLocalTime(logTimeMS uint64) time.Duration
	WakePlanOfSwitch(sw grid.SwitchIndex)
	WakeSegments(segments []int32)
	WakeSwitch(sw grid.SwitchIndex)
}

// termView is this stage's access to the term.
type termView struct {
	*term.Data
	termServices
}

func newTermView(t *term.Term) *termView { return &termView{(*term.Data)(t), t} }
