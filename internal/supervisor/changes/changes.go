// Package changes records which feeders each log entry touches, so that a view of the whole utility renews only those.
package changes

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Tracker follows one State. A State that is replaced, as by a snapshot, needs a new Tracker.
type Tracker struct {
	current *state.State
	// sequence counts the noted entries. changedAt holds its value at each feeder's last change, and allChangedAt that
	// at the last change of the policy.
	sequence, allChangedAt uint64
	changedAt              []uint64
	// limitsChangedAt replaces allChangedAt for a change of only the forecast and the allowances.
	limitsChangedAt uint64
}

// NewTracker returns the Tracker of current, at sequence number 0.
func NewTracker(current *state.State) *Tracker {
	return &Tracker{current: current, changedAt: make([]uint64, len(current.Model.Feeders))}
}

// GetSequence returns the number of entries noted so far.
func (t *Tracker) GetSequence() uint64 { return t.sequence }

// HasChanged reports that an entry after the one with that sequence number has touched feeder.
func (t *Tracker) HasChanged(feeder grid.FeederIndex, sequence uint64) bool {
	return t.limitsChangedAt > sequence || t.HasChangedBesidesLimits(feeder, sequence)
}

// HasChangedBesidesLimits is HasChanged for a view that reads neither the forecast nor the allowances.
func (t *Tracker) HasChangedBesidesLimits(feeder grid.FeederIndex, sequence uint64) bool {
	return max(t.changedAt[feeder], t.allChangedAt) > sequence
}

// NoteEntry must precede the State's Apply of entry. A record touches the feeders of the elements that it names, and of
// those that the record which it replaces names. A switch belongs to the feeders on both sides.
func (t *Tracker) NoteEntry(entry *statepb.Entry) {
	if t.sequence++; entry.Policy != nil {
		limits, rest := encodePolicy(entry.Policy)
		previousLimits, previousRest := encodePolicy(t.current.Policy())
		if rest != previousRest {
			t.allChangedAt = t.sequence
			return
		}
		if limits != previousLimits {
			t.limitsChangedAt = t.sequence
		}
	}
	for _, record := range entry.Switches {
		t.noteSwitch(record.Index)
	}
	for _, record := range entry.Observations {
		if len(record.Events) > 0 || record.Replaces { // Anchors alone only date the events.
			t.noteSwitch(record.Switch)
		}
	}
	for _, record := range entry.Segments {
		t.noteSegments(record.Index)
	}
	for _, record := range entry.Feeders {
		t.noteFeederRecord(record)
	}
	for _, plan := range entry.Plans {
		t.notePlan(plan)
		t.notePlan(t.current.ActivePlan(plan.Id))
	}
	for _, order := range entry.Orders {
		t.noteOrder(order)
		t.noteStoredRecord(order.Id)
	}
	for _, tag := range entry.Tags {
		t.noteTag(tag)
	}
	for _, incident := range entry.LateralIncidents {
		t.noteIncident(incident)
		t.noteStoredRecord(incident.Id)
	}
	for _, id := range entry.RemovedIds {
		t.noteStoredRecord(id)
	}
}

// encodePolicy omits the fields that the leader changes by itself in a storm, and that no advice reads.
// limits covers the forecast and the allowances.
func encodePolicy(policy *statepb.Policy) (limits, rest string) {
	p := policy.CloneVT()
	p.Witnesses, p.PreviousWitnesses, p.SlowestController = nil, nil, nil
	p.GrantVersion, p.ConfirmedScale = 0, 0
	limitData, _ := (&statepb.Policy{ // It cannot fail.
		Allowances: p.Allowances, Forecast: p.Forecast, ForecastWallMs: p.ForecastWallMs,
		ForecastAnchor: p.ForecastAnchor, ForecastMissedMs: p.ForecastMissedMs,
	}).MarshalVT()
	p.Allowances, p.Forecast, p.ForecastWallMs, p.ForecastAnchor, p.ForecastMissedMs = nil, nil, 0, nil, 0
	data, _ := p.MarshalVT()
	return string(limitData), string(data)
}

func (t *Tracker) noteFeeder(feeder grid.FeederIndex) { t.changedAt[feeder] = t.sequence }

func (t *Tracker) noteSwitch(sw int32) {
	VisitFeeders(t.current.Model, grid.SwitchIndex(sw), t.noteFeeder)
}

// VisitFeeders calls visit with the feeder of sw, and with that of each side which has another.
func VisitFeeders(model *grid.Model, sw grid.SwitchIndex, visit func(grid.FeederIndex)) {
	device := &model.Switches[sw]
	visit(device.Feeder)
	for _, side := range device.Segments {
		if feeder := model.Segments[side].Feeder; feeder != grid.None && feeder != device.Feeder {
			visit(feeder)
		}
	}
}

// noteSegments notes their switches, which include the breakers of a source's segment.
func (t *Tracker) noteSegments(segments ...int32) {
	model := t.current.Model
	for _, segment := range segments {
		if feeder := model.Segments[segment].Feeder; feeder != grid.None {
			t.noteFeeder(feeder) // The switches of ordinary laterals touch no other.
		}
		for _, sw := range t.current.Laterals.ListOuterSwitches(model, grid.SegmentIndex(segment)) {
			t.noteSwitch(int32(sw))
		}
	}
}

func (t *Tracker) noteFeederRecord(record *statepb.Feeder) {
	model, feeder := t.current.Model, grid.FeederIndex(record.Index)
	previous := t.current.Feeder(feeder)
	t.noteFeeder(feeder)
	if record.Mode != previous.Mode {
		t.noteSegments(state.ConvertIndexes[int32](model.Feeders[feeder].Segments)...)
	}
	for _, id := range previous.DisplacedFeeders {
		if displaced, exists := model.FeederByID[id]; exists {
			t.noteFeeder(displaced)
		}
	}
}

func (t *Tracker) notePlan(plan *statepb.Plan) {
	for _, step := range plan.GetSteps() {
		t.noteSwitch(step.Switch)
	}
	t.noteSegments(plan.GetSegments()...)
}

func (t *Tracker) noteOrder(order *statepb.Order) {
	for _, step := range order.GetSteps() {
		t.noteSwitch(step.Switch)
	}
	t.noteSegments(order.GetSegments()...)
}

func (t *Tracker) noteTag(tag *statepb.Tag) {
	switch {
	case tag == nil:
	case tag.Bus == grid.None:
		t.noteSwitch(tag.Switch)
	default:
		t.noteSegments(int32(t.current.Model.Buses[tag.Bus].Segment))
	}
}

func (t *Tracker) noteIncident(incident *statepb.LateralIncident) {
	for _, candidate := range incident.GetCandidates() {
		t.noteSwitch(candidate.Switch)
		t.noteSegments(candidate.Segments...)
	}
}

func (t *Tracker) noteStoredRecord(id uint64) {
	t.noteTag(t.current.Tag(id))
	t.noteOrder(t.current.GetOrder(id))
	t.noteIncident(t.current.GetLateralIncident(id))
}
