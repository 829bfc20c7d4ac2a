package feeders

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	FindColdLoadEnd(segments []grid.SegmentIndex) time.Duration
	FindDeadComponent(segment grid.SegmentIndex) []grid.SegmentIndex
	FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex
	GetConfirmedFraction(feeder grid.FeederIndex) float64
	GetPresentScale() float64
	GetScaleInForce(since time.Duration) float64
	GetSegmentFraction(segment grid.SegmentIndex) float64
	IsLogged(sw grid.SwitchIndex) bool
	IsUnderWay(sw grid.SwitchIndex) bool
	IsWithinBranchSample(segment grid.SegmentIndex, scale float64) bool
	LogLoadSample(feeder grid.FeederIndex)
	MayPrecedeRise(sampledAt time.Duration) bool
	NewLoadView(since time.Duration) term.LoadView
	RefreshForecast()
	RunOnWorkers(taskCount int, run func(own *term.Term, task int))
	SetBranchSample(segment grid.SegmentIndex, scale float64, isBelowForecast bool)
	SetLoadSample(feeder grid.FeederIndex, scale float64)
	WakeAllAreas()
}

// termView is this stage's access to the term.
type termView struct {
	*term.Data
	termServices
}

func newTermView(t *term.Term) *termView { return &termView{(*term.Data)(t), t} }
