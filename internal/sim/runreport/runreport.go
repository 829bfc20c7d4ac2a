// Package runreport builds the storm report of a run from its trace.
package runreport

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/zone"
)

// The names of the report in a run's output directory.
const (
	htmlFileName = "report.html"
	csvFileName  = "report.csv"
)

// WriteFiles writes both forms of the report into directory.
func WriteFiles(directory string, model *grid.Model, records []trace.Record) error {
	r := Build(model, records)
	var html, csv bytes.Buffer
	if err := errors.Join(r.WriteHTML(&html), r.WriteCSV(&csv)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(directory, htmlFileName), html.Bytes(), 0o644),
		os.WriteFile(filepath.Join(directory, csvFileName), csv.Bytes(), 0o644))
}

// traceReplay follows the supply of every segment through a trace.
type traceReplay struct {
	report.Input
	model  *grid.Model
	closed []bool
	// lostSources indexes SourceLosses for each lost source.
	lostSources map[grid.SourceIndex]int
	// open indexes Interruptions for each dead segment.
	open          map[grid.SegmentIndex]int
	faultCounts   map[grid.SegmentIndex]int
	incidentCount uint64
	// faultIncidents holds the incident of each segment whose present fault has tripped protection.
	faultIncidents map[grid.SegmentIndex]uint64
}

// Build returns the report of a run.
func Build(model *grid.Model, records []trace.Record) *report.Report {
	return report.Build(BuildInput(model, records))
}

// BuildInput returns the interruptions of a run. Each fault that trips protection, or whose segment is out for a
// transfer, is one incident. So is each lost source, and each open by hand that de-energizes segments. Records that
// name no element of model are ignored.
func BuildInput(model *grid.Model, records []trace.Record) report.Input {
	r := &traceReplay{
		Input: report.Input{Network: model.Name, CustomerCount: report.CountCustomers(model)}, model: model,
		closed: make([]bool, len(model.Switches)), open: map[grid.SegmentIndex]int{}, faultCounts: map[grid.SegmentIndex]int{},
		faultIncidents: map[grid.SegmentIndex]uint64{}, lostSources: map[grid.SourceIndex]int{},
	}
	for i := range r.closed {
		r.closed[i] = !model.Switches[i].NormallyOpen
	}
	for _, record := range records {
		r.Duration = max(r.Duration, record.T)
		if sw, ok := model.SwitchByID[record.Switch]; ok && record.Type == trace.TypeSwitch {
			firstIndex := len(r.Interruptions)
			r.closed[sw] = record.Position == trace.Closed
			r.updateSupply(record.T, model.Switches[sw].Segments[:]...)
			if begun := r.Interruptions[firstIndex:]; len(begun) > 0 && record.Cause != trace.CauseCommand {
				r.assignIncident(begun)
			}
			for index := firstIndex; index < len(r.Interruptions); index++ {
				if begun := r.Interruptions[index : index+1]; begun[0].HeldFault && begun[0].Incident == 0 {
					r.assignIncident(begun) // The open of a transfer has preceded its trip.
				}
			}
		}
		if source, ok := model.SourceByID[record.Source]; ok && record.Type == trace.TypeSource {
			r.changeSource(record.T, source, record.Live)
		}
		bus, ok := model.BusByID[record.Bus]
		if !ok {
			continue
		}
		switch segment := model.Buses[bus].Segment; record.Type {
		case trace.TypeFault:
			r.faultCounts[segment]++
			if index, isDead := r.open[segment]; isDead {
				if r.Interruptions[index].HeldFault = true; r.Interruptions[index].Incident == 0 {
					r.assignIncident(r.Interruptions[index : index+1])
				}
			}
		case trace.TypeFaultCleared:
			if r.faultCounts[segment]--; r.faultCounts[segment] == 0 {
				delete(r.faultIncidents, segment)
			}
		}
	}
	r.FusedSegments = report.ListFusedSegments(model, zone.IndexLaterals(model), r.Interruptions)
	return r.Input
}

// assignIncident files the interruptions that one move began under the incident of their fault, or under a new one.
func (r *traceReplay) assignIncident(begun []report.Interruption) {
	var incident uint64
	for _, interruption := range begun {
		incident = max(incident, r.faultIncidents[r.model.GetSegmentOfBus(interruption.Segment)])
	}
	if incident == 0 {
		r.incidentCount++
		incident = r.incidentCount
	}
	for index := range begun {
		if begun[index].Incident = incident; begun[index].HeldFault {
			r.faultIncidents[r.model.GetSegmentOfBus(begun[index].Segment)] = incident
		}
	}
}

// changeSource begins or ends the incident of a lost source, and the interruption of its own bus's load.
func (r *traceReplay) changeSource(now time.Duration, source grid.SourceIndex, isLive bool) {
	firstIndex, bus := len(r.Interruptions), r.model.Sources[source].Segment
	switch index, wasLost := r.lostSources[source]; {
	case wasLost != isLive:
		return
	case isLive:
		r.SourceLosses[index].End, r.SourceLosses[index].IsOpen = now, false
		delete(r.lostSources, source)
	default:
		r.incidentCount++
		r.lostSources[source] = len(r.SourceLosses)
		r.SourceLosses = append(r.SourceLosses,
			report.SourceLoss{Incident: r.incidentCount, Source: r.model.Sources[source].ID, IsOpen: true})
	}
	for _, breaker := range r.model.Segments[bus].Switches {
		r.updateSupply(now, r.model.Switches[breaker].Across(bus))
	}
	r.updateSupply(now, bus)
	for index := firstIndex; index < len(r.Interruptions); index++ {
		r.Interruptions[index].Incident = r.incidentCount
	}
}

// updateSupply begins and ends the interruptions of the segments that closed switches join to starts. The bus of a lost
// source passes on the supply that a closed tie brings to one of its feeders.
func (r *traceReplay) updateSupply(now time.Duration, starts ...grid.SegmentIndex) {
	isLiveBus := func(segment grid.SegmentIndex) bool {
		source := r.model.Segments[segment].Source
		_, isLost := r.lostSources[source]
		return source != grid.None && !isLost
	}
	for _, start := range starts {
		members, isMember := []grid.SegmentIndex{start}, map[grid.SegmentIndex]bool{start: true}
		for next := 0; next < len(members); next++ {
			for _, sw := range r.model.Segments[members[next]].Switches {
				if far := r.model.Switches[sw].Across(members[next]); r.closed[sw] && !isMember[far] && !isLiveBus(members[next]) {
					members, isMember[far] = append(members, far), true
				}
			}
		}
		isSupplied := slices.ContainsFunc(members, isLiveBus)
		for _, member := range members {
			if own := &r.model.Segments[member]; own.Source == grid.None || own.Customers > 0 || own.KW > 0 {
				r.setSupply(now, member, isSupplied)
			}
		}
	}
}

func (r *traceReplay) setSupply(now time.Duration, member grid.SegmentIndex, isSupplied bool) {
	switch index, wasDead := r.open[member]; {
	case wasDead && isSupplied:
		r.Interruptions[index].End, r.Interruptions[index].IsOpen = now, false
		delete(r.open, member)
	case !wasDead && !isSupplied:
		segment := &r.model.Segments[member]
		begun := report.Interruption{
			Segment: r.model.SegmentID(member), Customers: segment.Customers, KW: segment.KW,
			Start: now, IsOpen: true, HeldFault: r.faultCounts[member] > 0,
		}
		if segment.Feeder != grid.None {
			begun.Feeder = r.model.Feeders[segment.Feeder].ID
		}
		r.open[member], r.Interruptions = len(r.Interruptions), append(r.Interruptions, begun)
	}
}
