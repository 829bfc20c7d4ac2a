package shadow

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/zone"
)

// judgeLaterals advances the lateral baselines of each zone that has a fuse, and counts each result against the plant.
func (m *Monitor) judgeLaterals(leader *term.Term) {
	view, isJudged := zoneView{m, leader, m.now}, map[grid.SegmentIndex]bool{}
	for sw := range m.model.Switches {
		fuse := &m.model.Switches[sw]
		start := fuse.Segments[grid.From]
		if !zone.IsFuse(fuse) || isJudged[start] || m.isSource(start) {
			continue
		}
		members := zone.Find(m.model, view.wasClosed, start)
		for _, segment := range members.Segments {
			isJudged[segment] = true
		}
		if slices.ContainsFunc(members.Boundary, m.hasPassageSinceBaseline) {
			m.advanceLateralBaselines(view, &members)
		}
	}
}

func (m *Monitor) hasPassageSinceBaseline(terminal zone.Terminal) bool {
	c := &m.controllers[terminal.Switch]
	baseline := &c.lateralBaselines[terminal.Side]
	return c.report != nil &&
		(c.report.Cabinet != baseline.Cabinet || c.report.Passages != baseline.Passages ||
			c.report.TripCount != baseline.TripCount)
}

func (m *Monitor) advanceLateralBaselines(view zoneView, members *zone.Zone) {
	z, switches := view.buildZone(members.Segments[0])
	result := z.JudgeLaterals()
	if result.Baselines == nil {
		return
	}
	previous, truth := z.Terminals[0].LateralBaseline, "nothing"
	for index, sw := range switches {
		m.controllers[sw].lateralBaselines[z.Terminals[index].Side] = result.Baselines[index]
	}
	if slices.ContainsFunc(m.blows, func(blow trace.Record) bool {
		return previous.TakenAt < blow.T && blow.T <= result.Baselines[0].TakenAt &&
			slices.ContainsFunc(m.model.Switches[m.model.SwitchByID[blow.Switch]].Segments[:], members.Contains)
	}) {
		truth = "fuse_blown"
	} else if slices.ContainsFunc(m.faults, func(f fault) bool { return members.Contains(f.segment) }) {
		truth = "other_fault"
	}
	if previous != (evidence.LateralBaseline{}) {
		m.counters[fmt.Sprintf("%slaterals.%s.%v", counterPrefix, truth, result.Reason)]++
	}
}
