package request

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	BoundPresentScale() float64
	FindFeeder(segment grid.SegmentIndex) grid.FeederIndex
	FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex
	FindInterruptedWith(sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool) []grid.SegmentIndex
	GetBreakerSource(sw grid.SwitchIndex) grid.SourceIndex
	GetMeasuredScale(segment grid.SegmentIndex) float64
	GetSampledScale(segment grid.SegmentIndex) float64
	IsDeadSwitch(sw grid.SwitchIndex) bool
	IsLogged(sw grid.SwitchIndex) bool
	IsUnderWay(sw grid.SwitchIndex) bool
	MayRegainSupply(segment grid.SegmentIndex) bool
	MayCloseThrough(segment grid.SegmentIndex) bool
	NewEstimate() *estimate.Estimate
	NewLoadView(since time.Duration) term.LoadView
	ProveSourceVoltage(source grid.SourceIndex, since time.Duration) bool
	RefreshForecast()
	ReissueGrants(sw grid.SwitchIndex)
	StartWalkBudget() (hasBudget func() bool)
	StampLogTime() time.Duration
	ToLocalTime(logTimeMS uint64) time.Duration
	WakeAllAreas()
	WakeAroundOrder(order *statepb.Order)
	WakeSegment(segment grid.SegmentIndex)
	WakeSegments(segments []int32)
	WakeSupplied(segment grid.SegmentIndex)
	WakeSwitch(sw grid.SwitchIndex)
}

// termView is this stage's access to the term.
type termView struct {
	*term.Data
	termServices
}

func newTermView(t *term.Term) *termView { return &termView{(*term.Data)(t), t} }
