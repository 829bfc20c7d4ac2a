package judge

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// termServices lists the methods of term.Term that this stage may call.
type termServices interface {
	AppendStatusAnchors(anchors []estimate.Anchor, sw grid.SwitchIndex, arrivedBy time.Duration) []estimate.Anchor
	BoundLocalTime(logTimeMS uint64) time.Duration
	GetSettledTime(sw grid.SwitchIndex) time.Duration
	IsDebugging() bool
	IsLogProvedComplete() bool
	IsLogged(sw grid.SwitchIndex) bool
	IsStatusDated(sw grid.SwitchIndex) bool
	NewEstimate() *estimate.Estimate
	RunInChunks(count, chunkLength int, run func(own *term.Term, index int))
	RunOnWorkers(taskCount int, run func(own *term.Term, task int))
	StampLogTime() time.Duration
	ToLocalTime(logTimeMS uint64) time.Duration
	WakeSegment(segment grid.SegmentIndex)
}

// termView is this stage's access to the term.
type termView struct {
	*term.Data
	termServices
}

func newTermView(t *term.Term) *termView { return &termView{(*term.Data)(t), t} }
