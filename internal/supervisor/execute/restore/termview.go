package restore

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	AdoptLoadView(v *term.LoadView)
	BoundLossTime(e *estimate.Estimate, segment grid.SegmentIndex) time.Duration
	CheckSupplyLoad(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) error
	CountFailedShots(sw grid.SwitchIndex) (shotCount int, deadSince time.Duration)
	FindAwaitedLockout(segment grid.SegmentIndex) grid.SwitchIndex
	FindColdLoadEnd(segments []grid.SegmentIndex) time.Duration
	FindDeadComponent(segment grid.SegmentIndex) []grid.SegmentIndex
	FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex
	FindSource(segment grid.SegmentIndex) grid.SourceIndex
	GetBackoff(area []grid.SegmentIndex) time.Duration
	GetBreakerSource(sw grid.SwitchIndex) grid.SourceIndex
	GetDeadTime(segment grid.SegmentIndex) time.Duration
	GetUnchangedTime(area []grid.SegmentIndex) time.Duration
	HasLostSupply(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) bool
	HasReclosing() bool
	HasTaggedSupply(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) bool
	IsDeadSwitch(sw grid.SwitchIndex) bool
	IsDebugging() bool
	IsStale(segment grid.SegmentIndex) bool
	IsTagLossExcluded(segment grid.SegmentIndex, isChecked func(grid.SwitchIndex) bool) bool
	ListJoinedDead(isClosed func(grid.SwitchIndex) bool, starts []grid.SegmentIndex) []grid.SegmentIndex
	MarkPlanned(segment grid.SegmentIndex, notBefore time.Duration)
	MarkPolled(area []grid.SegmentIndex)
	MayTestLine(sw grid.SwitchIndex) bool
	NewEstimate() *estimate.Estimate
	NewLoadView(since time.Duration) term.LoadView
	RecheckSegment(segment grid.SegmentIndex)
	RefreshUtilityLoad(maxAge time.Duration)
	RunByFeeder(seeds []grid.SegmentIndex, run func(own *term.Term, seedIndex int) []grid.SegmentIndex)
	RunOnWorkers(taskCount int, run func(own *term.Term, task int))
	SetLossTime(segment grid.SegmentIndex, lostAfter time.Duration)
	ShareEstimate(area []grid.SegmentIndex, e *estimate.Estimate)
	StampLogTime() time.Duration
	StartEstimateBudget() (hasBudget func() bool)
	ToLocalTime(logTimeMS uint64) time.Duration
	WakeSegment(segment grid.SegmentIndex)
}

// termView is this stage's access to the term.
type termView struct {
	*term.Data
	termServices
}

func newTermView(t *term.Term) *termView { return &termView{(*term.Data)(t), t} }
