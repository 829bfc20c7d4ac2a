package study

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// Options controls offline planning.
type Options struct {
	MoveLiveLoad bool
	// WorkLimit is plan.Options.WorkLimit.
	WorkLimit int
}

// Report is an offline plan with ids in place of indexes.
type Report struct {
	// Tripped lists the switches that protection opened. Steps starts from that state.
	Tripped        []string `json:"tripped"`
	Steps          []Step   `json:"steps"`
	RestoredKW     float64  `json:"restored_kw"`
	UnrestoredKW   float64  `json:"unrestored_kw"`
	RestoredWeight float64  `json:"restored_weight"`
	// PlanMS is the wall-clock time of the search.
	PlanMS float64 `json:"plan_ms"`
	// Truncated reports that the search stopped at its work limit.
	Truncated bool `json:"truncated"`
	// Unrestored lists the healthy segments that stay dead.
	Unrestored []UnrestoredSegment `json:"unrestored"`
}

// Step is one switch operation.
type Step struct {
	Switch    string `json:"switch"`
	Position  string `json:"position"`
	UnderLoad bool   `json:"under_load,omitzero"`
	// After holds the indexes of the steps that must be done first, the opens that isolate the faults aside.
	After []int `json:"after,omitempty"`
}

// UnrestoredSegment is a plan.Reason for the segment that Bus names.
type UnrestoredSegment struct {
	Bus          string   `json:"bus"`
	KW           float64  `json:"kw"`
	Customers    int      `json:"customers"`
	Cause        string   `json:"cause"`
	Detail       string   `json:"detail"`
	RejectedTies []string `json:"rejected_ties,omitzero"`
}

// Planner plans for sets of faults on one model. It is not safe for concurrent use.
type Planner struct {
	model   *grid.Model
	outage  *Outage
	planner *plan.Planner
	options plan.Options
}

// NewPlanner returns a Planner whose tables are already allocated.
func NewPlanner(model *grid.Model, o Options) *Planner {
	p := &Planner{
		model: model, outage: NewOutage(model), planner: plan.NewPlanner(model),
		options: plan.Options{PeakScale: 1, MoveLiveLoad: o.MoveLiveLoad, WorkLimit: o.WorkLimit, Explain: true},
	}
	p.planner.Plan(p.outage, nil, p.options)
	return p
}

// PlanFaults trips all faults at once, and returns the steps that isolate them and restore supply.
func (p *Planner) PlanFaults(faults []grid.SegmentIndex) (*Report, error) {
	if err := p.outage.TripFaults(faults); err != nil {
		return nil, err
	}
	start := time.Now()
	steps := p.outage.IsolateFaults()
	result := p.planner.Plan(p.outage, p.outage.Dead, p.options)
	report := &Report{
		PlanMS: time.Since(start).Seconds() * 1000, Steps: []Step{}, Unrestored: []UnrestoredSegment{},
		RestoredKW: result.RestoredKW, UnrestoredKW: result.UnrestoredKW, RestoredWeight: result.RestoredWeight, Truncated: result.Truncated,
	}
	for _, index := range p.outage.Tripped {
		report.Tripped = append(report.Tripped, p.model.Switches[index].ID)
	}
	for i, step := range append(steps, result.Steps...) {
		var after []int
		if i >= len(steps) {
			for _, earlier := range result.Prerequisites[i-len(steps)] {
				after = append(after, len(steps)+earlier)
			}
		}
		position := "open"
		if step.Close {
			position = "closed"
		}
		report.Steps = append(report.Steps, Step{p.model.Switches[step.Switch].ID, position, step.UnderLoad, after})
	}
	for _, reason := range result.Unrestored {
		if segment := &p.model.Segments[reason.Segment]; reason.Cause != plan.CauseExcluded {
			report.Unrestored = append(report.Unrestored, UnrestoredSegment{
				p.model.SegmentID(reason.Segment), segment.KW, segment.Customers, reason.Cause, reason.Detail, reason.RejectedTies,
			})
		}
	}
	return report, nil
}
