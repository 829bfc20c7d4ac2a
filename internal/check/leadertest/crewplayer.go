package leadertest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

// The violations that PlayCrewCase returns.
var (
	ErrUnsafeCommand  = errors.New("unsafe command")
	errUnsafeAdvice   = errors.New("unsafe advice")
	errWrongPosition  = errors.New("wrong position")
	ErrForgottenFault = errors.New("forgotten fault")
	errUnlistedOutage = errors.New("unlisted outage")
	errLoggedDead     = errors.New("live segment logged as dead")
)

// CrewPlayer plays a CrewCase, and follows the plant's state in its trace. Each fault begins alone on a live segment,
// so each is shown.
type CrewPlayer struct {
	*Fixture
	IsClosed     map[grid.SwitchIndex]bool
	RemoveFaults map[grid.SegmentIndex]func()
	tagIDs       map[grid.SegmentIndex]uint64
	isHeld       map[grid.SegmentIndex]bool
	// isMarked holds the switches that have not moved since their mark.
	isMarked map[grid.SwitchIndex]bool
	// needsReport holds the suspects that the observations did not exclude, and that have no repair report. Unless a sensor shows their supply, they stay listed.
	needsReport      map[grid.SegmentIndex]bool
	isClosedUnmarked map[grid.SwitchIndex]bool
	// Unmarked lists the switches that a crew has moved, and has yet to mark. Nothing is promised meanwhile.
	Unmarked  []grid.SwitchIndex
	Violation error
}

func StartCrewPlayer(t *testing.T, c CrewCase) *CrewPlayer {
	f := StartFixture(t, c.ReplaceNetwork)
	p := &CrewPlayer{
		isClosedUnmarked: map[grid.SwitchIndex]bool{}, needsReport: map[grid.SegmentIndex]bool{},
		Fixture: f, IsClosed: map[grid.SwitchIndex]bool{}, isMarked: map[grid.SwitchIndex]bool{},
		RemoveFaults: map[grid.SegmentIndex]func(){}, tagIDs: map[grid.SegmentIndex]uint64{},
		isHeld: map[grid.SegmentIndex]bool{},
	}
	for sw, device := range f.Model.Switches {
		p.IsClosed[grid.SwitchIndex(sw)] = !device.NormallyOpen
	}
	return p
}

// FinalCrewSteps follow the steps of every case. The last outlasts the compaction of the events.
var FinalCrewSteps = []string{"mark -", "wait - 15s", "wait - 60s"}

// markGraceTime is how long after a mark a close may still ignore it.
const markGraceTime = 2 * time.Second

// PlayCrewCase returns the first violation of c, or nil.
func PlayCrewCase(t *testing.T, c CrewCase) error {
	return StartCrewPlayer(t, c).PlaySteps(slices.Concat(c.Steps, FinalCrewSteps)...)
}

// PlaySteps stops at the first violation, and returns it.
func (p *CrewPlayer) PlaySteps(steps ...string) error {
	for index := 0; index < len(steps) && p.Violation == nil; index++ {
		words := append(strings.Fields(steps[index]), "0s")
		duration, err := time.ParseDuration(words[2])
		p.CheckError(err)
		p.LogProgress("step %s", steps[index])
		p.playStep(words[0], words[1], duration)
		p.FollowPlant(2 * time.Second)
		if p.checkAdvice(); words[0] == "wait" && duration >= SettleTime {
			p.checkSettledState()
		}
	}
	return p.Violation
}

func (p *CrewPlayer) LogProgress(format string, arguments ...any) {
	if *printsLog {
		p.T.Logf("%v: %s", p.Now, fmt.Sprintf(format, arguments...))
	}
}

func (p *CrewPlayer) reportViolation(kind error, format string, arguments ...any) {
	if p.Violation == nil && len(p.Unmarked) == 0 {
		p.Violation = fmt.Errorf("%w at %v: %s", kind, p.Now, fmt.Sprintf(format, arguments...))
	}
}

// playStep applies verb to target, a bus or a switch. For a move by hand, duration is the delay of its mark, which is negative for an early mark.
func (p *CrewPlayer) playStep(verb, target string, duration time.Duration) {
	sw, isSwitch := p.Model.SwitchByID[target]
	_, isBus := p.Model.BusByID[target]
	switch {
	case verb == "wait":
		p.FollowPlant(duration)
	case verb == "restart":
		p.RestartReplica()
		p.FollowPlant(SettleTime)
	case verb == "mark":
		for _, moved := range p.Unmarked {
			p.moveAndMark(moved, p.IsClosed[moved], 0)
		}
		p.FollowPlant(markGraceTime)
		p.Unmarked = nil
	case isSwitch && verb == "move" && (p.IsClosed[sw] || p.isSafeToClose(sw)):
		p.Unmarked = append(p.Unmarked, sw)
		p.MoveInPlant(sw, !p.IsClosed[sw])
	case isBus:
		p.playSegmentStep(verb, target, duration)
	case isSwitch && verb == "open" && p.Model.Switches[sw].Remote:
		p.OpenByOperator(sw)
	case isSwitch && verb == "open":
		p.moveAndMark(sw, false, duration)
	case isSwitch && verb == "close" && !p.IsClosed[sw] && p.isSafeToClose(sw):
		p.moveAndMark(sw, true, duration)
	}
}

func (p *CrewPlayer) playSegmentStep(verb, bus string, markDelay time.Duration) {
	switch segment := p.Model.GetSegmentOfBus(bus); {
	case verb == "fault" && p.IsLive(segment):
		p.RemoveFaults[segment] = p.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
		p.FollowPlant(SettleTime)
	case verb == "repair":
		p.RepairBuses(bus)
	case verb == "release":
		for _, member := range p.GetTerm().Walker.WalkClosed(p.GetTerm().Draft.IsClosed, segment).Segments {
			delete(p.isHeld, member)
		}
		p.SendRequest(&fenmarkv1.ReleaseHoldRequest{Bus: bus})
	case verb == "tag" && !p.IsLive(segment) && p.tagIDs[segment] == 0:
		p.tagIDs[segment] = p.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
	case verb == "untag":
		p.SendRequest(&fenmarkv1.ReleaseTagRequest{Id: p.tagIDs[segment]})
		delete(p.tagIDs, segment)
	case verb == "follow" && len(p.Unmarked) == 0:
		p.followAdvice(p.FindAdvice(bus), markDelay)
	}
}

// SendRequest returns the answer to request, or nil if it is refused.
func (p *CrewPlayer) SendRequest(request proto.Message) proto.Message {
	p.LastID++
	id := p.LastID
	p.Replica.HandleRequest(p.Now, id, Administrator, request)
	p.WaitUntil(func() bool { return p.Response.ID == id })
	return p.Response.Message
}

// FindAdvice returns the next action for bus, or nil.
func (p *CrewPlayer) FindAdvice(bus string) *fenmarkv1.NextAction {
	answer, _ := p.SendRequest(&fenmarkv1.ListOutagesRequest{Buses: []string{bus}}).(*fenmarkv1.ListOutagesResponse)
	if len(answer.GetSegments()) == 0 {
		return nil
	}
	p.LogProgress("  %s is %s, %v: %s", bus, answer.Segments[0].Cause, p.GetVerdict(bus),
		answer.Segments[0].NextAction.GetText())
	return answer.Segments[0].NextAction
}

func (p *CrewPlayer) followAdvice(action *fenmarkv1.NextAction, markDelay time.Duration) {
	switch sw := p.Model.SwitchByID[action.GetSwitch()]; action.GetKind() {
	case fenmarkv1.NextAction_KIND_PLACE_TAG:
		p.playSegmentStep("tag", action.Bus, 0)
	case fenmarkv1.NextAction_KIND_RELEASE_TAG:
		p.playSegmentStep("untag", p.Model.Buses[p.GetTerm().Draft.Tag(action.Id).Bus].ID, 0)
	case fenmarkv1.NextAction_KIND_REPORT_REPAIR:
		p.RepairBuses(append([]string{action.Bus}, action.MoreBuses...)...)
	case fenmarkv1.NextAction_KIND_RELEASE_HOLD:
		p.playSegmentStep("release", action.Bus, 0)
	case fenmarkv1.NextAction_KIND_OPEN_SWITCH:
		p.OpenByOperator(sw)
	case fenmarkv1.NextAction_KIND_MARK_OPEN:
		p.moveAndMark(sw, action.NeedsInspection && p.IsClosed[sw], markDelay)
	case fenmarkv1.NextAction_KIND_MARK_CLOSED:
		p.moveAndMark(sw, true, markDelay)
	default:
	}
}

func (p *CrewPlayer) RepairBuses(buses ...string) {
	for _, bus := range buses {
		delete(p.needsReport, p.Model.GetSegmentOfBus(bus))
		if segment := p.Model.GetSegmentOfBus(bus); p.RemoveFaults[segment] != nil {
			p.RemoveFaults[segment]()
			delete(p.RemoveFaults, segment)
		}
	}
	p.SendRequest(&fenmarkv1.ReportRepairRequest{Bus: buses[0], MoreBuses: buses[1:]})
}

func (p *CrewPlayer) OpenByOperator(sw grid.SwitchIndex) {
	p.SendRequest(&fenmarkv1.OperateSwitchRequest{Switch: p.Model.Switches[sw].ID,
		Position: fenmarkv1.Position_POSITION_OPEN})
}

// moveAndMark leaves sw in a position, and marks it if it has no controller. Only a close is marked early, since an early open mark is false.
func (p *CrewPlayer) moveAndMark(sw grid.SwitchIndex, isClosed bool, markDelay time.Duration) {
	device := &p.Model.Switches[sw]
	mark := &fenmarkv1.MarkSwitchRequest{Switch: device.ID, Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}
	if isClosed {
		mark = NewClosedMark(device.ID)
	}
	isEarly := isClosed && markDelay < 0
	if isEarly && !device.Remote {
		p.SendWrite(mark, "")
		if p.FollowPlant(-markDelay); !p.IsClosed[sw] && !p.isSafeToClose(sw) {
			p.moveAndMark(sw, false, 0)
			return
		}
	}
	if p.IsClosed[sw] != isClosed {
		p.MoveInPlant(sw, isClosed)
	}
	if p.FollowPlant(max(markDelay, time.Second)); !isEarly && !device.Remote {
		p.SendWrite(mark, "")
	}
	p.isMarked[sw], p.isClosedUnmarked[sw] = !device.Remote && p.IsClosed[sw] == isClosed, false
}

func (p *CrewPlayer) MoveInPlant(sw grid.SwitchIndex, isClosed bool) {
	position := scenario.PositionOpen
	if isClosed {
		position = scenario.PositionClosed
	}
	p.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{p.Model.Switches[sw].ID},
		Position: position})
}

// listJoined returns the segments that the plant's closed switches join to segment, itself included.
func (p *CrewPlayer) listJoined(segment grid.SegmentIndex) []grid.SegmentIndex {
	joined := []grid.SegmentIndex{segment}
	for next := 0; next < len(joined); next++ {
		for _, sw := range p.Model.Segments[joined[next]].Switches {
			if far := p.Model.Switches[sw].Across(joined[next]); p.IsClosed[sw] && !slices.Contains(joined, far) {
				joined = append(joined, far)
			}
		}
	}
	return joined
}

func (p *CrewPlayer) IsLive(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(p.listJoined(segment),
		func(member grid.SegmentIndex) bool { return p.Model.Segments[member].Source != grid.None })
}

// findHazard returns what forbids closing the open switch sw in the plant, or "".
func (p *CrewPlayer) findHazard(sw grid.SwitchIndex, checksHolds bool) string {
	sides := p.Model.Switches[sw].Segments
	if p.IsLive(sides[grid.From]) && p.IsLive(sides[grid.To]) {
		return "a second supply"
	}
	for _, side := range sides {
		if !p.IsLive(p.Model.Switches[sw].Across(side)) {
			continue
		}
		for _, member := range p.listJoined(side) {
			switch id := p.Model.SegmentID(member); {
			case p.RemoveFaults[member] != nil:
				return "the fault in " + id
			case p.tagIDs[member] != 0:
				return "the tag on " + id
			case checksHolds && p.isHeld[member]:
				return "the hold on " + id
			}
		}
	}
	return ""
}

// isSafeToClose reports that sw has one live side, and that closing it energizes no fault or tag.
func (p *CrewPlayer) isSafeToClose(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(p.Model.Switches[sw].Segments[:], p.IsLive) && p.findHazard(sw, false) == ""
}

// FollowPlant advances the time by duration, and checks and applies the plant's moves.
func (p *CrewPlayer) FollowPlant(duration time.Duration) {
	p.AdvanceTime(duration)
	for _, record := range p.Records {
		if record.Type != trace.TypeSwitch {
			continue
		}
		p.LogProgress("plant at %v: %s %v by %v", record.T, record.Switch, record.Position, record.Cause)
		sw, isClosed := p.Model.SwitchByID[record.Switch], record.Position == trace.Closed
		if hazard := p.findHazard(sw, true); isClosed && record.Cause == trace.CauseCommand && hazard != "" {
			p.reportViolation(ErrUnsafeCommand, "%s closed onto %s", record.Switch, hazard)
		}
		sides := p.Model.Switches[sw].Segments
		// An unmarked close that is undone before any mark leaves no observation.
		startsHold := p.IsLive(sides[grid.From]) && record.Cause == trace.CauseManual && !p.isClosedUnmarked[sw]
		p.isClosedUnmarked[sw] = isClosed && slices.Contains(p.Unmarked, sw)
		p.IsClosed[sw], p.isMarked[sw] = isClosed, false
		for _, member := range slices.Concat(p.listJoined(sides[grid.From]), p.listJoined(sides[grid.To])) {
			p.isHeld[member] = !p.IsLive(member) && (p.isHeld[member] || startsHold)
		}
	}
	p.Records = nil
	for segment := range grid.SegmentIndex(len(p.Model.Segments)) {
		p.needsReport[segment] = p.GetTerm().Draft.HoldsKnownFault(segment) &&
			(p.needsReport[segment] || !p.IsLive(segment) || len(p.Unmarked) > 0)
	}
}

// isSensed reports that segment has a controller, or that closed switches which cannot trip and have no sighting join it to one that has.
func (p *CrewPlayer) isSensed(segment grid.SegmentIndex) bool {
	isJoint := func(sw grid.SwitchIndex) bool {
		return p.IsClosed[sw] && !p.Model.Switches[sw].IsProtective() && p.GetTerm().Draft.Switch(sw).Inferred == nil
	}
	return slices.ContainsFunc(p.GetTerm().Walker.WalkClosed(isJoint, segment).Segments,
		func(member grid.SegmentIndex) bool {
			return slices.ContainsFunc(p.Model.Segments[member].Switches,
				func(sw grid.SwitchIndex) bool { return p.Model.Switches[sw].Remote })
		})
}

func (p *CrewPlayer) checkAdvice() {
	for _, segment := range slices.Sorted(slices.Values(p.GetTerm().Draft.DeadSegments())) {
		action := p.FindAdvice(p.Model.SegmentID(segment))
		p.FollowPlant(0)
		if sw := p.Model.SwitchByID[action.GetSwitch()]; action.GetKind() == fenmarkv1.NextAction_KIND_MARK_CLOSED &&
			!p.IsClosed[sw] && p.findHazard(sw, true) != "" {
			p.reportViolation(errUnsafeAdvice, "%s would close onto %s", action.Switch, p.findHazard(sw, true))
		}
	}
}

func (p *CrewPlayer) checkSettledState() {
	isListed, isListedAsPossiblyLive := map[string]bool{}, map[string]bool{}
	for _, outage := range p.SendRequest(&fenmarkv1.ListOutagesRequest{}).(*fenmarkv1.ListOutagesResponse).Segments {
		isListed[outage.Id], isListedAsPossiblyLive[outage.Id] = true, outage.MayBeLive
	}
	p.FollowPlant(0)
	draft := p.GetTerm().Draft
	for sw := range grid.SwitchIndex(len(p.Model.Switches)) {
		if p.isMarked[sw] && draft.IsClosed(sw) != p.IsClosed[sw] {
			p.reportViolation(errWrongPosition, "%s is logged with closed = %v", p.Model.Switches[sw].ID, draft.IsClosed(sw))
		}
	}
	for segment := range grid.SegmentIndex(len(p.Model.Segments)) {
		// An ordinary lateral stays listed for as long as the suspect that supplies it.
		isBehindSuspect := p.needsReport[draft.Laterals.GetAnchor(segment)] ||
			draft.Laterals.HasSwitchAbove(p.Model, segment, func(sw grid.SwitchIndex) bool {
				return p.needsReport[p.Model.Switches[sw].Segments[grid.From]]
			})
		if p.IsLive(segment) && (draft.IsDead(segment) || draft.HoldsKnownFault(segment)) &&
			(!p.needsReport[segment] && !isBehindSuspect || p.isSensed(segment)) {
			p.reportViolation(errLoggedDead, "%s has %v", p.Model.SegmentID(segment), draft.Segment(segment).Condition)
		}
		if id := p.Model.SegmentID(segment); p.IsLive(segment) && draft.IsDead(segment) && !isListedAsPossiblyLive[id] {
			p.reportViolation(errLoggedDead, "the row of %s does not say that it may be live", id)
		}
		if !p.IsLive(segment) && !isListed[p.Model.SegmentID(segment)] {
			p.reportViolation(errUnlistedOutage, "%s is dead", p.Model.SegmentID(segment))
		}
		if p.RemoveFaults[segment] != nil && draft.IsDead(segment) &&
			p.GetVerdict(p.Model.SegmentID(segment)) == estimate.Clear && len(draft.FailedTestsOf(segment)) == 0 {
			p.reportViolation(ErrForgottenFault, "%s is dead and counts as clear", p.Model.SegmentID(segment))
		}
	}
}
