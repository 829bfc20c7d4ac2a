// Package advice derives, from the logged state alone, what operators are told:
// why a segment is dead, which faults need a crew, what a write would do, and the
// next action for each. The API, the alarms and the refusals all use it, so they agree.
// It decides no switching.
package advice

import (
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/supply"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/util/wording"
)

// IsSilent reports whether operators are told that a controller is silent: it has missed two heartbeats,
// or an acknowledgement that was due four heartbeats ago. Polls follow each, so neither happens through ordinary loss.
func IsSilent(uplinkAge, downlinkAge, heartbeat time.Duration) bool {
	const minUplinkAge = 6 * time.Second
	return uplinkAge > max(minUplinkAge, 2*heartbeat) || downlinkAge > (fieldlink.HeartbeatsPerAnswer+4)*heartbeat
}

// GetSilenceDuration returns how long a silent controller has been so. It omits the age that the downlink of an idle controller reaches anyway.
func GetSilenceDuration(statusAge, downlinkAge, heartbeat time.Duration) time.Duration {
	return max(statusAge, downlinkAge-(fieldlink.HeartbeatsPerAnswer+2)*heartbeat)
}

// Advisor answers for one state, which must not change while the Advisor is in use.
type Advisor struct {
	current  *state.State
	model    *grid.Model
	walker   *topology.Walker
	isSilent func(grid.SwitchIndex) bool
	// IsRevoked reports a controller whose key was revoked, and that has not been heard with a new one. It may be nil.
	IsRevoked func(grid.SwitchIndex) bool
	// HasEmptyBattery reports a cabinet whose battery has run out, by its last status. It may be nil.
	HasEmptyBattery func(grid.SwitchIndex) bool
	// Admission is nil except at the leader.
	Admission Admission
	Supply    *supply.View
	isUnheard func(grid.SwitchIndex) bool

	// These caches keep the cost of explaining every dead segment linear.
	restoringPlans    map[grid.SegmentIndex]*statepb.Plan
	faults            map[grid.SegmentIndex][]grid.SegmentIndex
	joinReasons       map[grid.SegmentIndex]*Reason
	regions           map[grid.SegmentIndex]*region
	blockedReasons    map[string]*Reason
	lostSourceReasons map[grid.SwitchIndex]*Reason
	closeConflicts    map[grid.SourceIndex]map[grid.SwitchIndex]error
	// utilityPickups, unless it is nil, caches listUtilityPickups.
	utilityPickups []grid.SwitchIndex
	sourceDigests  map[grid.SourceIndex]uint64
	// isInLargeRegion marks segments for which findRegion has found more than plan.MaxJoinedSegments.
	isInLargeRegion map[grid.SegmentIndex]bool

	displacingFeeders map[string][]grid.FeederIndex
}

// New returns an Advisor. isSilent is called only for switches that have a controller.
func New(current *state.State, walker *topology.Walker, isSilent func(grid.SwitchIndex) bool) *Advisor {
	return &Advisor{
		Supply:  supply.NewView(current, walker, isSilent),
		current: current, model: current.Model, walker: walker, isSilent: isSilent, faults: map[grid.SegmentIndex][]grid.SegmentIndex{},
		restoringPlans: map[grid.SegmentIndex]*statepb.Plan{}, joinReasons: map[grid.SegmentIndex]*Reason{},
		regions: map[grid.SegmentIndex]*region{}, lostSourceReasons: map[grid.SwitchIndex]*Reason{},
		closeConflicts: map[grid.SourceIndex]map[grid.SwitchIndex]error{}, sourceDigests: map[grid.SourceIndex]uint64{},
		isInLargeRegion: map[grid.SegmentIndex]bool{}, blockedReasons: map[string]*Reason{},
	}
}

// MarkSilent has sw count as silent. The leader stops trusting a controller before operators are shown that.
func (a *Advisor) MarkSilent(sw grid.SwitchIndex) {
	isSilent := a.isSilent
	a.isSilent = func(other grid.SwitchIndex) bool { return other == sw || isSilent(other) }
	a.SetUnheard(a.isUnheard)
}

// SetUnheard has Supply rest on no controller for which isUnheard, unless nil, holds.
func (a *Advisor) SetUnheard(isUnheard func(grid.SwitchIndex) bool) {
	a.isUnheard = isUnheard
	a.Supply = supply.NewView(a.current, a.walker, func(sw grid.SwitchIndex) bool {
		return a.isSilent(sw) || isUnheard != nil && isUnheard(sw)
	})
}

// Reason says why a segment is dead, or why a switch cannot be used.
type Reason struct {
	// Cause is one of the keywords in docs/operating.md.
	Cause string
	// Detail is a clause about the segment or switch, such as "it holds a fault".
	Detail       string
	RejectedTies []string
	NextAction   *fenmarkv1.NextAction
	// Faults holds the faulted segments whose repair the segment waits for.
	Faults []grid.SegmentIndex
	// LostSupply is a clause on a lost source that could otherwise supply the segment, or "".
	LostSupply string
	// HasNoOtherSupply means that no open of a switch could restore the segment before its obstacle ends.
	HasNoOtherSupply bool
	// NeedsLeader means that the leader may know a cause that the log does not show. See CompleteReason.
	NeedsLeader bool
	// NeedsAdmission means that only the leader's NextAction can advise the close by hand that the log allows.
	NeedsAdmission bool
	// ReadsOtherFeeders means that the Reason rests on a search for a supply that left the feeder.
	ReadsOtherFeeders bool

	// blockedSupplies lead to a supply, and automation cannot close them.
	blockedSupplies []grid.SwitchIndex
}

// Advise returns a next action that no write carries out.
func Advise(format string, arguments ...any) *fenmarkv1.NextAction {
	return &fenmarkv1.NextAction{Text: fmt.Sprintf(format, arguments...)}
}

// adviseOnSegment returns an action on segment, whose id is the one argument of format.
func (a *Advisor) adviseOnSegment(kind fenmarkv1.NextAction_Kind, segment grid.SegmentIndex, format string) *fenmarkv1.NextAction {
	id := a.model.SegmentID(segment)
	return &fenmarkv1.NextAction{Kind: kind, Bus: id, Text: fmt.Sprintf(format, id)}
}

// adviseOnSwitch returns an action on sw, whose id is the one argument of format.
func (a *Advisor) adviseOnSwitch(kind fenmarkv1.NextAction_Kind, sw grid.SwitchIndex, format string) *fenmarkv1.NextAction {
	id := a.model.Switches[sw].ID
	return &fenmarkv1.NextAction{Kind: kind, Switch: id, Text: fmt.Sprintf(format, id)}
}

// NameSegments returns the ids of segments as a list in a sentence.
func (a *Advisor) NameSegments(segments []grid.SegmentIndex) string {
	return wording.JoinFirstNames(a.ListIDs(segments[:min(len(segments), wording.MaxListedNames)]), len(segments))
}

func (a *Advisor) nameSwitches(switches []grid.SwitchIndex) string {
	ids := make([]string, len(switches))
	for i, sw := range switches {
		ids[i] = a.model.Switches[sw].ID
	}
	return wording.JoinNames(ids)
}

// ListIDs returns the ids of segments.
func (a *Advisor) ListIDs(segments []grid.SegmentIndex) []string {
	ids := make([]string, len(segments))
	for i, segment := range segments {
		ids[i] = a.model.SegmentID(segment)
	}
	return ids
}

// CountCustomers totals the customers of segments by their normal feeder.
func (a *Advisor) CountCustomers(segments []grid.SegmentIndex) (counts []*fenmarkv1.FeederCustomers) {
	byFeeder := map[grid.FeederIndex]*fenmarkv1.FeederCustomers{}
	for _, index := range slices.Sorted(slices.Values(segments)) {
		segment := &a.model.Segments[index]
		if byFeeder[segment.Feeder] == nil {
			byFeeder[segment.Feeder] = &fenmarkv1.FeederCustomers{Feeder: a.model.Feeders[segment.Feeder].ID}
			counts = append(counts, byFeeder[segment.Feeder])
		}
		byFeeder[segment.Feeder].Customers += int32(segment.Customers)
	}
	return counts
}

// NameCustomers returns, for instance, "300 customers on f1 and 20 customers on f2".
func NameCustomers(counts []*fenmarkv1.FeederCustomers) string {
	names := make([]string, len(counts))
	for i, count := range counts {
		names[i] = wording.FormatQuantity(int(count.Customers), "customer") + " on " + count.Feeder
	}
	return wording.JoinNames(names)
}

// findZone returns segments and all that closed switches with no controller join to them.
func (a *Advisor) findZone(segments ...grid.SegmentIndex) []grid.SegmentIndex {
	return a.walker.WalkClosed(func(sw grid.SwitchIndex) bool { return !a.model.Switches[sw].Remote && a.current.IsClosed(sw) }, segments...).Segments
}

// Sensor is one side of a switch with a controller.
type Sensor struct {
	Switch grid.SwitchIndex
	Side   grid.Side
}

// ListSensors returns the sensors of the voltage of segment.
func (a *Advisor) ListSensors(segment grid.SegmentIndex) (sensors []Sensor) {
	for _, member := range a.findZone(segment) {
		for _, sw := range a.model.Segments[member].Switches {
			if device := &a.model.Switches[sw]; device.Remote {
				sensors = append(sensors, Sensor{sw, device.SideOf(member)})
			}
		}
	}
	return sensors
}

// IsObserved reports whether isReporting holds for some controller that senses the voltage of segment.
func (a *Advisor) IsObserved(segment grid.SegmentIndex, isReporting func(grid.SwitchIndex) bool) bool {
	hasReport := func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(a.model.Segments[member].Switches, func(sw grid.SwitchIndex) bool { return a.model.Switches[sw].Remote && isReporting(sw) })
	}
	return hasReport(segment) || slices.ContainsFunc(a.findZone(segment), hasReport)
}

func (a *Advisor) isReporting(sw grid.SwitchIndex) bool { return !a.isSilent(sw) }
