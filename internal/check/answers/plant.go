package answers

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/runreport"
	"fenmark.example/fenmark/internal/zone"
)

// plant is what happened in a run.
type plant struct {
	Run
	end      time.Duration
	laterals zone.LateralIndex
	input    report.Input
	// outages and faults are by segment, offNormal by switch, and sourceLosses by source.
	outages, faults, offNormal, sourceLosses []periods
	// repairs holds the times of the crews' repairs, by segment.
	repairs map[grid.SegmentIndex][]time.Duration
	// changes holds the records of moves and of sources.
	changes []*trace.Record
	blindness
}

func newPlant(run Run) *plant {
	model := run.Model
	p := &plant{
		Run: run, laterals: zone.IndexLaterals(model), input: runreport.BuildInput(model, run.Records),
		outages: make([]periods, len(model.Segments)), faults: make([]periods, len(model.Segments)),
		offNormal: make([]periods, len(model.Switches)), sourceLosses: make([]periods, len(model.Sources)),
	}
	p.end = p.input.Duration
	for _, interruption := range p.input.Interruptions {
		segment := model.GetSegmentOfBus(interruption.Segment)
		p.outages[segment] = append(p.outages[segment], p.getPeriod(interruption))
	}
	p.repairs = map[grid.SegmentIndex][]time.Duration{}
	for i := range run.Scenario.Events {
		if event := &run.Scenario.Events[i]; event.Type == scenario.Repair && event.After == nil {
			segment := model.GetSegmentOfBus(event.Bus)
			p.repairs[segment] = append(p.repairs[segment], scenario.Seconds(event.AtS))
		}
	}
	faultCounts := map[grid.SegmentIndex]int{}
	for i := range run.Records {
		switch record := &run.Records[i]; record.Type {
		case trace.TypeSwitch:
			sw := model.SwitchByID[record.Switch]
			p.offNormal[sw].setActive(record.T, (record.Position == trace.Closed) == model.Switches[sw].NormallyOpen)
			p.changes = append(p.changes, record)
		case trace.TypeSource:
			p.sourceLosses[model.SourceByID[record.Source]].setActive(record.T, !record.Live)
			p.changes = append(p.changes, record)
		case trace.TypeFault, trace.TypeFaultCleared:
			segment := model.GetSegmentOfBus(record.Bus)
			if record.Type == trace.TypeFault {
				faultCounts[segment]++
			} else {
				faultCounts[segment]--
			}
			p.faults[segment].setActive(record.T, faultCounts[segment] > 0)
		default:
		}
	}
	p.findBlindness()
	return p
}

func (p *plant) getPeriod(interruption report.Interruption) period {
	if interruption.IsOpen {
		return period{interruption.Start, p.end}
	}
	return period{interruption.Start, interruption.End}
}

// findSegment returns the plant's segment of the bus id, or grid.None for a bus that a model edit has added.
func (p *plant) findSegment(id string) grid.SegmentIndex {
	if bus, exists := p.Model.BusByID[id]; exists {
		return p.Model.Buses[bus].Segment
	}
	return grid.None
}

// wasInPosition reports that sw had the position isClosed at some time in window.
func (p *plant) wasInPosition(sw grid.SwitchIndex, isClosed bool, window period) bool {
	if isClosed == p.Model.Switches[sw].NormallyOpen {
		return p.offNormal[sw].overlaps(window)
	}
	return !p.offNormal[sw].covers(window)
}

// wasDead reports that segment had no supply at some time in window.
func (p *plant) wasDead(segment grid.SegmentIndex, window period) bool {
	if source := p.Model.Segments[segment].Source; source != grid.None {
		return p.sourceLosses[source].overlaps(window)
	}
	return p.outages[segment].overlaps(window)
}

// wasLive reports that segment had supply at some time in window.
func (p *plant) wasLive(segment grid.SegmentIndex, window period) bool {
	if source := p.Model.Segments[segment].Source; source != grid.None {
		return !p.sourceLosses[source].covers(window)
	}
	return !p.outages[segment].covers(window)
}

// listChanges returns the elements of changes within window.
func (p *plant) listChanges(window period) []*trace.Record {
	findIndex := func(at time.Duration) int {
		index, _ := slices.BinarySearchFunc(p.changes, at, func(r *trace.Record, t time.Duration) int {
			return int(min(max(r.T-t, -1), 1))
		})
		return index
	}
	return p.changes[findIndex(window.start):findIndex(window.end+1)]
}
