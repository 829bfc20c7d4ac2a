// Package timelinetest plays switching on a small network, and records it as the leader would log it.
package timelinetest

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// The equipment of every story. radioDelay is the time of each message, which no record shows.
const (
	senseTime   = 40 * time.Millisecond
	maxTripTime = 500 * time.Millisecond
	radioDelay  = 60 * time.Millisecond
)

// Story holds the true state of a network, and the records of its switches. Each change takes one second.
type Story struct {
	Model *grid.Model
	// Now is the real time, and the log time.
	Now time.Duration
	// Work is the counter of every Timeline.
	Work int

	records            []timeline.SwitchRecord
	isClosed, isLive   []bool
	outageCounts       []uint32
	sequences          []uint64
	clockOffsets       []time.Duration
	lostSourceSegments []grid.SegmentIndex
	random             *rand.Rand
}

// New returns the story of a network. Each of switches is "FROM-TO", with any of the suffixes ":breaker", ":recloser",
// ":fuse", ":manual", ":open" and ":start". The `from` bus of a breaker is a source. seed draws the sensing delays.
func New(t testing.TB, seed uint64, switches ...string) *Story {
	t.Helper()
	model, err := buildNetwork(switches).Build()
	if err != nil {
		t.Fatal(err)
	}
	count := len(model.Switches)
	s := &Story{
		Model: model, Now: time.Minute, records: make([]timeline.SwitchRecord, count), sequences: make([]uint64, count),
		outageCounts: make([]uint32, len(model.Segments)), random: rand.New(rand.NewPCG(seed, 0)),
	}
	for _, device := range model.Switches {
		s.isClosed = append(s.isClosed, !device.NormallyOpen)
		s.clockOffsets = append(s.clockOffsets, time.Duration(s.random.IntN(1000))*time.Second)
	}
	s.isLive = s.computeVoltages()
	for sw, device := range model.Switches {
		record := &s.records[sw]
		record.IsClosed, record.IsSilent, record.HasLineTest = s.isClosed[sw], !device.Remote, device.LineTest
		s.appendEvent(grid.SwitchIndex(sw), switchio.Event{})
	}
	s.Wait(time.Minute)
	return s
}

func buildNetwork(switches []string) *grid.Network {
	network := &grid.Network{}
	for _, text := range switches {
		parts := strings.Split(text, ":")
		from, to, _ := strings.Cut(parts[0], "-")
		record := grid.SwitchRecord{ID: parts[0], From: from, To: to}
		for _, option := range parts[1:] {
			switch option {
			case "manual":
				record.Remote = new(false)
			case "open":
				record.NormallyOpen = true
			case "start":
				record.Interlock, record.LineTest = "start", new(false)
			default:
				record.Kind = option
			}
		}
		for _, bus := range []string{from, to} {
			if !slices.ContainsFunc(network.Buses, func(known grid.BusRecord) bool { return known.ID == bus }) {
				network.Buses = append(network.Buses, grid.BusRecord{ID: bus})
			}
		}
		if network.Switches = append(network.Switches, record); record.Kind != "breaker" {
			continue
		}
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: to, Breaker: record.ID})
		if !slices.ContainsFunc(network.Sources, func(known grid.SourceRecord) bool { return known.ID == from }) {
			network.Sources = append(network.Sources, grid.SourceRecord{ID: from, Bus: from, KV: 12.47})
		}
	}
	return network
}

// GetSwitchRecord implements timeline.Records.
func (s *Story) GetSwitchRecord(sw grid.SwitchIndex) timeline.SwitchRecord { return s.records[sw] }

// IsUndisturbed implements timeline.Records.
func (s *Story) IsUndisturbed(sw grid.SwitchIndex) bool { return s.records[sw].IsUndisturbed() }

// NewTimeline returns the Timeline of the records so far.
func (s *Story) NewTimeline() *timeline.Timeline {
	return timeline.New(s.Model, timeline.Settings{
		SenseTime: senseTime, MaxTripTime: maxTripTime, Now: s.Now, Laterals: zone.IndexLaterals(s.Model),
	}, s, &s.Work)
}

// GetSegment returns the segment of bus.
func (s *Story) GetSegment(bus string) grid.SegmentIndex { return s.Model.GetSegmentOfBus(bus) }

// JoinIDs returns the ids of segments in ascending order, separated by spaces.
func (s *Story) JoinIDs(segments []grid.SegmentIndex) string {
	var ids []string
	for _, segment := range segments {
		ids = append(ids, s.Model.SegmentID(segment))
	}
	slices.Sort(ids)
	return strings.Join(ids, " ")
}

// GetRecord returns the record of a switch, which the caller may change.
func (s *Story) GetRecord(id string) *timeline.SwitchRecord {
	return &s.records[s.Model.SwitchByID[id]]
}

// IsClosed returns the true position of sw.
func (s *Story) IsClosed(sw grid.SwitchIndex) bool { return s.isClosed[sw] }

// IsLive returns the true voltage of segment.
func (s *Story) IsLive(segment grid.SegmentIndex) bool { return s.isLive[segment] }

// Silence ends the records of the switches.
func (s *Story) Silence(ids ...string) {
	for _, id := range ids {
		s.GetRecord(id).IsSilent = true
	}
}

// ReplaceCabinets restarts the records of the switches with their present state.
func (s *Story) ReplaceCabinets(ids ...string) {
	for _, id := range ids {
		s.GetRecord(id).Observation = timeline.Observation{}
		s.appendEvent(s.Model.SwitchByID[id], switchio.Event{})
	}
	s.Wait(time.Second)
}

// Wait advances the time. Each switch in contact then sends a status.
func (s *Story) Wait(duration time.Duration) {
	s.Now += duration
	for sw := range s.records {
		record := &s.records[sw]
		if record.IsSilent {
			record.Age += duration
			continue
		}
		record.CompleteUntil = s.Now - radioDelay + s.clockOffsets[sw]
		record.Age, record.HasAge, record.ExpectedAge = 2*radioDelay, true, radioDelay
	}
}

// Move opens or closes a switch, with no fault.
func (s *Story) Move(id string, isClosed bool, cause switchio.Cause) {
	sw := s.Model.SwitchByID[id]
	s.isClosed[sw] = isClosed
	if cause == switchio.CauseManual && s.Model.Switches[sw].Remote {
		s.records[sw].IsHeld = !isClosed
	}
	s.recordChange(sw, cause, nil)
}

// Mark records a person's report of the position of a switch with no controller.
func (s *Story) Mark(id string, isClosed bool) {
	record := s.GetRecord(id)
	record.IsClosed, record.IsHeld = isClosed, !isClosed
	record.Sighting = &timeline.Sighting{IsClosed: isClosed, LogTime: s.Now}
	s.Wait(time.Second)
}

// Trip has the nearest protection clear a fault on bus, if that is live.
func (s *Story) Trip(bus string) {
	path := s.findSupplyPath(s.GetSegment(bus), grid.None)
	index := slices.IndexFunc(path, func(t timeline.Terminal) bool { return t.Device.IsProtective() })
	if index >= 0 {
		s.isClosed[path[index].Index] = false
		s.recordChange(path[index].Index, switchio.CauseProtection, path)
	}
}

// LoseSource ends the supply of the source at bus.
func (s *Story) LoseSource(bus string) {
	s.lostSourceSegments = append(s.lostSourceSegments, s.GetSegment(bus))
	s.recordChange(grid.None, switchio.CauseNone, nil)
}

// findSupplyPath returns the load side of each closed switch from segment to a live source. The network must be radial.
func (s *Story) findSupplyPath(segment grid.SegmentIndex, entry grid.SwitchIndex) []timeline.Terminal {
	for _, sw := range s.Model.Segments[segment].Switches {
		if sw == entry || !s.isClosed[sw] {
			continue
		}
		device := &s.Model.Switches[sw]
		far, t := device.Across(segment), timeline.Terminal{Switch: &timeline.Switch{Index: sw, Device: device}}
		if t.Side = device.SideOf(segment); s.isLiveSource(far) {
			return []timeline.Terminal{t}
		}
		if path := s.findSupplyPath(far, sw); path != nil {
			return append([]timeline.Terminal{t}, path...)
		}
	}
	return nil
}

func (s *Story) isLiveSource(segment grid.SegmentIndex) bool {
	return s.Model.Segments[segment].Source != grid.None && !slices.Contains(s.lostSourceSegments, segment)
}

func (s *Story) computeVoltages() (isLive []bool) {
	for segment := range grid.SegmentIndex(len(s.Model.Segments)) {
		isLive = append(isLive, s.isLiveSource(segment) || s.findSupplyPath(segment, grid.None) != nil)
	}
	return isLive
}

// recordChange gives each switch that senses the move of `moved` one event. Fault current flows through faultPath.
func (s *Story) recordChange(moved grid.SwitchIndex, cause switchio.Cause, faultPath []timeline.Terminal) {
	wasLive := s.isLive
	s.isLive = s.computeVoltages()
	for segment, isLive := range s.isLive {
		if wasLive[segment] && !isLive {
			s.outageCounts[segment]++
		}
	}
	for index, device := range s.Model.Switches {
		sw, event := grid.SwitchIndex(index), switchio.Event{}
		if position := slices.IndexFunc(
			faultPath,
			func(t timeline.Terminal) bool { return t.Index == sw },
		); position >= 0 {
			event.Passage = [...]switchio.Direction{switchio.Reverse, switchio.Forward}[faultPath[position].Side]
		}
		hasChanged := func(side grid.SegmentIndex) bool { return wasLive[side] != s.isLive[side] }
		if event.HasSag = faultPath != nil && (s.isClosed[sw] || sw == moved); sw == moved {
			event.Cause = cause
		} else if event.Passage == switchio.NoPassage && !slices.ContainsFunc(device.Segments[:], hasChanged) {
			continue
		}
		s.appendEvent(sw, event)
	}
	s.Wait(time.Second)
}

// appendEvent completes event with the present state of sw, and logs it unless sw is silent.
func (s *Story) appendEvent(sw grid.SwitchIndex, event switchio.Event) {
	record := &s.records[sw]
	if s.sequences[sw]++; record.IsSilent {
		return
	}
	sensedAt := s.Now + time.Duration(s.random.Int64N(int64(senseTime)))
	event.Sequence, event.Closed = s.sequences[sw], s.isClosed[sw]
	event.Time = (sensedAt + s.clockOffsets[sw]).Truncate(time.Millisecond)
	if event.Cause == switchio.CauseCommand {
		event.Epoch = event.Sequence
	} else if event.Cause == switchio.CauseNone && len(record.Events) > 0 {
		event.Cause = record.Events[len(record.Events)-1].Cause
	}
	for side, segment := range s.Model.Switches[sw].Segments {
		event.Live[side], event.LossCounts[side] = s.isLive[segment], s.outageCounts[segment]
	}
	record.Events, record.IsClosed = append(record.Events, event), event.Closed
	record.Anchors = append(record.Anchors, timeline.Anchor{LogTime: sensedAt - radioDelay, CabinetTime: event.Time},
		timeline.Anchor{LogTime: sensedAt + radioDelay, CabinetTime: event.Time, IsArrival: true})
}
