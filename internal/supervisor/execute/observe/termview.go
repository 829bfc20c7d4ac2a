package observe

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	AppendStatusAnchors(anchors []estimate.Anchor, sw grid.SwitchIndex, arrivedBy time.Duration) []estimate.Anchor
	BoundLastShot(sw grid.SwitchIndex) time.Duration
	BoundLossTime(e *estimate.Estimate, segment grid.SegmentIndex) time.Duration
	BuildOutageSample(segment grid.SegmentIndex) *statepb.LoadSample
	EndOutageSample(segment grid.SegmentIndex) *statepb.LoadSample
	FindUnusedShot(sw grid.SwitchIndex) (deadTimeStart int, hasShot bool)
	FindAwaitedLockout(segment grid.SegmentIndex) grid.SwitchIndex
	FindInterrupted(sw grid.SwitchIndex) []grid.SegmentIndex
	FindInterruptedWith(sw grid.SwitchIndex, isClosed func(grid.SwitchIndex) bool) []grid.SegmentIndex
	FindShortestDeadTime(sw grid.SwitchIndex) (deadSince, length time.Duration, isKnown bool)
	FindSource(segment grid.SegmentIndex) grid.SourceIndex
	FindUnloggedLoss(sw grid.SwitchIndex) *switchio.Event
	GetBreakerSource(sw grid.SwitchIndex) grid.SourceIndex
	GetCloseDelay() time.Duration
	GetDeadTime(segment grid.SegmentIndex) time.Duration
	GetRetainedDeadTime(segment grid.SegmentIndex) (time.Duration, bool)
	GetSettledTime(sw grid.SwitchIndex) time.Duration
	GetSourceSide(sw grid.SwitchIndex) grid.Side
	HasReclosing() bool
	IsDeadSwitch(sw grid.SwitchIndex) bool
	IsDebugging() bool
	IsLogProvedComplete() bool
	IsLogged(sw grid.SwitchIndex) bool
	IsStatusDated(sw grid.SwitchIndex) bool
	IsTagLossExcluded(segment grid.SegmentIndex, isChecked func(grid.SwitchIndex) bool) bool
	IsUnderWay(sw grid.SwitchIndex) bool
	ListAwaitingLockout(segments []grid.SegmentIndex) []grid.SegmentIndex
	ListTestExtents(seeds []grid.SegmentIndex) (tests []*statepb.FailedTest)
	LogLossClocks(segment grid.SegmentIndex)
	MayRegainSupply(segment grid.SegmentIndex) bool
	MayTestLine(sw grid.SwitchIndex) bool
	NeedsLossClocks(segment grid.SegmentIndex, lostAfter time.Duration) bool
	NewEstimate() *estimate.Estimate
	NewTimeline() *timeline.Timeline
	ProveSourceVoltage(source grid.SourceIndex, since time.Duration) bool
	ReissueGrants(sw grid.SwitchIndex)
	RunByFeeder(seeds []grid.SegmentIndex, run func(own *term.Term, seedIndex int) []grid.SegmentIndex)
	RunInChunks(count, chunkLength int, run func(own *term.Term, index int))
	SetLossTime(segment grid.SegmentIndex, lostAfter time.Duration)
	StampLogTime() time.Duration
	StartEstimateBudget() (hasBudget func() bool)
	ToLocalTime(logTimeMS uint64) time.Duration
	WakeAllAreas()
	WakePlanOfSwitch(sw grid.SwitchIndex)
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
