package execute_test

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

// The violations that playCrewCase returns.
var (
	errUnsafeCommand  = errors.New("unsafe command")
	errUnsafeAdvice   = errors.New("unsafe advice")
	errWrongPosition  = errors.New("wrong position")
	errForgottenFault = errors.New("forgotten fault")
	errUnlistedOutage = errors.New("unlisted outage")
	errLoggedDead     = errors.New("live segment logged as dead")
)

// crewCase is a network with the feeders a and b, and the steps of a truthful crew on it.
type crewCase struct {
	// switches holds "FROM-TO:KIND" for each switch but the breakers a0-a1 and b0-b1. KIND is a key of crewSwitchKinds.
	switches     []string
	hasLineTests bool
	// steps holds "VERB TARGET DURATION"; see playStep. A step that does not apply to the plant's state does nothing.
	steps []string
}

var crewSwitchKinds = map[string]grid.SwitchRecord{
	"remote": {}, "manual": {Remote: new(false)}, "breaker": {Kind: "breaker"},
	"recloser": {Kind: "recloser"}, "fuse": {Kind: "recloser", Remote: new(false)},
	"tie": {NormallyOpen: true}, "manual-tie": {NormallyOpen: true, Remote: new(false)},
}

func (c crewCase) String() string {
	return fmt.Sprintf("%s | %v | %s", strings.Join(c.switches, " "), c.hasLineTests, strings.Join(c.steps, ", "))
}

// parseCrewCase is the inverse of String.
func parseCrewCase(text string) crewCase {
	parts := strings.Split(text, " | ")
	return crewCase{strings.Fields(parts[0]), parts[1] == "true", strings.Split(parts[2], ", ")}
}

func (c crewCase) replaceNetwork(network *grid.Network) {
	*network = grid.Network{}
	for _, name := range []string{"a", "b"} {
		network.Sources = append(network.Sources, grid.SourceRecord{ID: name, Bus: name + "0", KV: 12.47})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: name, Breaker: name + "0-" + name + "1"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: name + "0"})
	}
	for _, text := range slices.Concat([]string{"a0-a1:breaker", "b0-b1:breaker"}, c.switches) {
		id, kind, _ := strings.Cut(text, ":")
		record := crewSwitchKinds[kind]
		record.ID = id
		if record.From, record.To, _ = strings.Cut(id, "-"); !record.NormallyOpen {
			network.Buses = append(network.Buses, grid.BusRecord{ID: record.To, KW: 100, Customers: 10})
		}
		network.Switches = append(network.Switches, record)
	}
	if !c.hasLineTests {
		removeLineTests(network)
	}
}

// crewPlayer plays a crewCase, and follows the plant's state in its trace. Each fault begins alone on a live segment, so each is shown.
type crewPlayer struct {
	*fixture
	isClosed     map[grid.SwitchIndex]bool
	removeFaults map[grid.SegmentIndex]func()
	tagIDs       map[grid.SegmentIndex]uint64
	isHeld       map[grid.SegmentIndex]bool
	// isMarked holds the switches that have not moved since their mark.
	isMarked map[grid.SwitchIndex]bool
	// needsReport holds the suspects that the observations did not exclude, and that have no repair report. Unless a sensor shows their supply, they stay listed.
	needsReport      map[grid.SegmentIndex]bool
	isClosedUnmarked map[grid.SwitchIndex]bool
	// unmarked lists the switches that a crew has moved, and has yet to mark. Nothing is promised meanwhile.
	unmarked  []grid.SwitchIndex
	violation error
}

func startCrewPlayer(t *testing.T, c crewCase) *crewPlayer {
	f := startFixture(t, c.replaceNetwork)
	p := &crewPlayer{
		isClosedUnmarked: map[grid.SwitchIndex]bool{}, needsReport: map[grid.SegmentIndex]bool{},
		fixture: f, isClosed: map[grid.SwitchIndex]bool{}, isMarked: map[grid.SwitchIndex]bool{},
		removeFaults: map[grid.SegmentIndex]func(){}, tagIDs: map[grid.SegmentIndex]uint64{}, isHeld: map[grid.SegmentIndex]bool{},
	}
	for sw, device := range f.model.Switches {
		p.isClosed[grid.SwitchIndex(sw)] = !device.NormallyOpen
	}
	return p
}

// finalCrewSteps follow the steps of every case. The last outlasts the compaction of the events.
var finalCrewSteps = []string{"mark -", "wait - 15s", "wait - 60s"}

// markGraceTime is how long after a mark a close may still ignore it.
const markGraceTime = 2 * time.Second

// playCrewCase returns the first violation of c, or nil.
func playCrewCase(t *testing.T, c crewCase) error {
	return startCrewPlayer(t, c).playSteps(slices.Concat(c.steps, finalCrewSteps)...)
}

// playSteps stops at the first violation, and returns it.
func (p *crewPlayer) playSteps(steps ...string) error {
	for index := 0; index < len(steps) && p.violation == nil; index++ {
		words := append(strings.Fields(steps[index]), "0s")
		duration, err := time.ParseDuration(words[2])
		p.checkError(err)
		p.logProgress("step %s", steps[index])
		p.playStep(words[0], words[1], duration)
		p.followPlant(2 * time.Second)
		if p.checkAdvice(); words[0] == "wait" && duration >= settleTime {
			p.checkSettledState()
		}
	}
	return p.violation
}

func (p *crewPlayer) logProgress(format string, arguments ...any) {
	if *printsLog {
		p.t.Logf("%v: %s", p.now, fmt.Sprintf(format, arguments...))
	}
}

func (p *crewPlayer) reportViolation(kind error, format string, arguments ...any) {
	if p.violation == nil && len(p.unmarked) == 0 {
		p.violation = fmt.Errorf("%w at %v: %s", kind, p.now, fmt.Sprintf(format, arguments...))
	}
}

// playStep applies verb to target, a bus or a switch. For a move by hand, duration is the delay of its mark, which is negative for an early mark.
func (p *crewPlayer) playStep(verb, target string, duration time.Duration) {
	sw, isSwitch := p.model.SwitchByID[target]
	_, isBus := p.model.BusByID[target]
	switch {
	case verb == "wait":
		p.followPlant(duration)
	case verb == "restart":
		p.restartReplica()
		p.followPlant(settleTime)
	case verb == "mark":
		for _, moved := range p.unmarked {
			p.moveAndMark(moved, p.isClosed[moved], 0)
		}
		p.followPlant(markGraceTime)
		p.unmarked = nil
	case isSwitch && verb == "move" && (p.isClosed[sw] || p.isSafeToClose(sw)):
		p.unmarked = append(p.unmarked, sw)
		p.moveInPlant(sw, !p.isClosed[sw])
	case isBus:
		p.playSegmentStep(verb, target, duration)
	case isSwitch && verb == "open" && p.model.Switches[sw].Remote:
		p.openByOperator(sw)
	case isSwitch && verb == "open":
		p.moveAndMark(sw, false, duration)
	case isSwitch && verb == "close" && !p.isClosed[sw] && p.isSafeToClose(sw):
		p.moveAndMark(sw, true, duration)
	}
}

func (p *crewPlayer) playSegmentStep(verb, bus string, markDelay time.Duration) {
	switch segment := p.model.GetSegmentOfBus(bus); {
	case verb == "fault" && p.isLive(segment):
		p.removeFaults[segment] = p.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
		p.followPlant(settleTime)
	case verb == "repair":
		p.repairBuses(bus)
	case verb == "release":
		for _, member := range p.getTerm().Walker.WalkClosed(p.getTerm().Draft.IsClosed, segment).Segments {
			delete(p.isHeld, member)
		}
		p.sendRequest(&fenmarkv1.ReleaseHoldRequest{Bus: bus})
	case verb == "tag" && !p.isLive(segment) && p.tagIDs[segment] == 0:
		p.tagIDs[segment] = p.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
	case verb == "untag":
		p.sendRequest(&fenmarkv1.ReleaseTagRequest{Id: p.tagIDs[segment]})
		delete(p.tagIDs, segment)
	case verb == "follow" && len(p.unmarked) == 0:
		p.followAdvice(p.findAdvice(bus), markDelay)
	}
}

// sendRequest returns the answer to request, or nil if it is refused.
func (p *crewPlayer) sendRequest(request proto.Message) proto.Message {
	p.lastID++
	id := p.lastID
	p.replica.HandleRequest(p.now, id, administrator, request)
	p.waitUntil(func() bool { return p.response.ID == id })
	return p.response.Message
}

// findAdvice returns the next action for bus, or nil.
func (p *crewPlayer) findAdvice(bus string) *fenmarkv1.NextAction {
	answer, _ := p.sendRequest(&fenmarkv1.ListOutagesRequest{Buses: []string{bus}}).(*fenmarkv1.ListOutagesResponse)
	if len(answer.GetSegments()) == 0 {
		return nil
	}
	p.logProgress("  %s is %s, %v: %s", bus, answer.Segments[0].Cause, p.getVerdict(bus), answer.Segments[0].NextAction.GetText())
	return answer.Segments[0].NextAction
}

func (p *crewPlayer) followAdvice(action *fenmarkv1.NextAction, markDelay time.Duration) {
	switch sw := p.model.SwitchByID[action.GetSwitch()]; action.GetKind() {
	case fenmarkv1.NextAction_KIND_PLACE_TAG:
		p.playSegmentStep("tag", action.Bus, 0)
	case fenmarkv1.NextAction_KIND_RELEASE_TAG:
		p.playSegmentStep("untag", p.model.Buses[p.getTerm().Draft.Tag(action.Id).Bus].ID, 0)
	case fenmarkv1.NextAction_KIND_REPORT_REPAIR:
		p.repairBuses(append([]string{action.Bus}, action.MoreBuses...)...)
	case fenmarkv1.NextAction_KIND_RELEASE_HOLD:
		p.playSegmentStep("release", action.Bus, 0)
	case fenmarkv1.NextAction_KIND_OPEN_SWITCH:
		p.openByOperator(sw)
	case fenmarkv1.NextAction_KIND_MARK_OPEN:
		p.moveAndMark(sw, action.NeedsInspection && p.isClosed[sw], markDelay)
	case fenmarkv1.NextAction_KIND_MARK_CLOSED:
		p.moveAndMark(sw, true, markDelay)
	default:
	}
}

func (p *crewPlayer) repairBuses(buses ...string) {
	for _, bus := range buses {
		delete(p.needsReport, p.model.GetSegmentOfBus(bus))
		if segment := p.model.GetSegmentOfBus(bus); p.removeFaults[segment] != nil {
			p.removeFaults[segment]()
			delete(p.removeFaults, segment)
		}
	}
	p.sendRequest(&fenmarkv1.ReportRepairRequest{Bus: buses[0], MoreBuses: buses[1:]})
}

func (p *crewPlayer) openByOperator(sw grid.SwitchIndex) {
	p.sendRequest(&fenmarkv1.OperateSwitchRequest{Switch: p.model.Switches[sw].ID, Position: fenmarkv1.Position_POSITION_OPEN})
}

// moveAndMark leaves sw in a position, and marks it if it has no controller. Only a close is marked early, since an early open mark is false.
func (p *crewPlayer) moveAndMark(sw grid.SwitchIndex, isClosed bool, markDelay time.Duration) {
	device := &p.model.Switches[sw]
	mark := &fenmarkv1.MarkSwitchRequest{Switch: device.ID, Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}
	if isClosed {
		mark = newClosedMark(device.ID)
	}
	isEarly := isClosed && markDelay < 0
	if isEarly && !device.Remote {
		p.sendWrite(mark, "")
		if p.followPlant(-markDelay); !p.isClosed[sw] && !p.isSafeToClose(sw) {
			p.moveAndMark(sw, false, 0)
			return
		}
	}
	if p.isClosed[sw] != isClosed {
		p.moveInPlant(sw, isClosed)
	}
	if p.followPlant(max(markDelay, time.Second)); !isEarly && !device.Remote {
		p.sendWrite(mark, "")
	}
	p.isMarked[sw], p.isClosedUnmarked[sw] = !device.Remote && p.isClosed[sw] == isClosed, false
}

func (p *crewPlayer) moveInPlant(sw grid.SwitchIndex, isClosed bool) {
	position := scenario.PositionOpen
	if isClosed {
		position = scenario.PositionClosed
	}
	p.beginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{p.model.Switches[sw].ID}, Position: position})
}

// listJoined returns the segments that the plant's closed switches join to segment, itself included.
func (p *crewPlayer) listJoined(segment grid.SegmentIndex) []grid.SegmentIndex {
	joined := []grid.SegmentIndex{segment}
	for next := 0; next < len(joined); next++ {
		for _, sw := range p.model.Segments[joined[next]].Switches {
			if far := p.model.Switches[sw].Across(joined[next]); p.isClosed[sw] && !slices.Contains(joined, far) {
				joined = append(joined, far)
			}
		}
	}
	return joined
}

func (p *crewPlayer) isLive(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(p.listJoined(segment), func(member grid.SegmentIndex) bool { return p.model.Segments[member].Source != grid.None })
}

// findHazard returns what forbids closing the open switch sw in the plant, or "".
func (p *crewPlayer) findHazard(sw grid.SwitchIndex, checksHolds bool) string {
	sides := p.model.Switches[sw].Segments
	if p.isLive(sides[grid.From]) && p.isLive(sides[grid.To]) {
		return "a second supply"
	}
	for _, side := range sides {
		if !p.isLive(p.model.Switches[sw].Across(side)) {
			continue
		}
		for _, member := range p.listJoined(side) {
			switch id := p.model.SegmentID(member); {
			case p.removeFaults[member] != nil:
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
func (p *crewPlayer) isSafeToClose(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(p.model.Switches[sw].Segments[:], p.isLive) && p.findHazard(sw, false) == ""
}

// followPlant advances the time by duration, and checks and applies the plant's moves.
func (p *crewPlayer) followPlant(duration time.Duration) {
	p.advanceTime(duration)
	for _, record := range p.records {
		if record.Type != trace.TypeSwitch {
			continue
		}
		p.logProgress("plant at %v: %s %v by %v", record.T, record.Switch, record.Position, record.Cause)
		sw, isClosed := p.model.SwitchByID[record.Switch], record.Position == trace.Closed
		if hazard := p.findHazard(sw, true); isClosed && record.Cause == trace.CauseCommand && hazard != "" {
			p.reportViolation(errUnsafeCommand, "%s closed onto %s", record.Switch, hazard)
		}
		sides := p.model.Switches[sw].Segments
		// An unmarked close that is undone before any mark leaves no observation.
		startsHold := p.isLive(sides[grid.From]) && record.Cause == trace.CauseManual && !p.isClosedUnmarked[sw]
		p.isClosedUnmarked[sw] = isClosed && slices.Contains(p.unmarked, sw)
		p.isClosed[sw], p.isMarked[sw] = isClosed, false
		for _, member := range slices.Concat(p.listJoined(sides[grid.From]), p.listJoined(sides[grid.To])) {
			p.isHeld[member] = !p.isLive(member) && (p.isHeld[member] || startsHold)
		}
	}
	p.records = nil
	for segment := range grid.SegmentIndex(len(p.model.Segments)) {
		p.needsReport[segment] = p.getTerm().Draft.HoldsKnownFault(segment) && (p.needsReport[segment] || !p.isLive(segment) || len(p.unmarked) > 0)
	}
}

// isSensed reports that segment has a controller, or that closed switches which cannot trip and have no sighting join it to one that has.
func (p *crewPlayer) isSensed(segment grid.SegmentIndex) bool {
	isJoint := func(sw grid.SwitchIndex) bool {
		return p.isClosed[sw] && !p.model.Switches[sw].IsProtective() && p.getTerm().Draft.Switch(sw).Inferred == nil
	}
	return slices.ContainsFunc(p.getTerm().Walker.WalkClosed(isJoint, segment).Segments, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(p.model.Segments[member].Switches, func(sw grid.SwitchIndex) bool { return p.model.Switches[sw].Remote })
	})
}

func (p *crewPlayer) checkAdvice() {
	for _, segment := range slices.Sorted(slices.Values(p.getTerm().Draft.DeadSegments())) {
		action := p.findAdvice(p.model.SegmentID(segment))
		p.followPlant(0)
		if sw := p.model.SwitchByID[action.GetSwitch()]; action.GetKind() == fenmarkv1.NextAction_KIND_MARK_CLOSED && !p.isClosed[sw] && p.findHazard(sw, true) != "" {
			p.reportViolation(errUnsafeAdvice, "%s would close onto %s", action.Switch, p.findHazard(sw, true))
		}
	}
}

func (p *crewPlayer) checkSettledState() {
	isListed, isListedAsPossiblyLive := map[string]bool{}, map[string]bool{}
	for _, outage := range p.sendRequest(&fenmarkv1.ListOutagesRequest{}).(*fenmarkv1.ListOutagesResponse).Segments {
		isListed[outage.Id], isListedAsPossiblyLive[outage.Id] = true, outage.MayBeLive
	}
	p.followPlant(0)
	draft := p.getTerm().Draft
	for sw := range grid.SwitchIndex(len(p.model.Switches)) {
		if p.isMarked[sw] && draft.IsClosed(sw) != p.isClosed[sw] {
			p.reportViolation(errWrongPosition, "%s is logged with closed = %v", p.model.Switches[sw].ID, draft.IsClosed(sw))
		}
	}
	for segment := range grid.SegmentIndex(len(p.model.Segments)) {
		// An ordinary lateral stays listed for as long as the suspect that supplies it.
		isBehindSuspect := p.needsReport[draft.Laterals.GetAnchor(segment)] ||
			draft.Laterals.HasSwitchAbove(p.model, segment, func(sw grid.SwitchIndex) bool {
				return p.needsReport[p.model.Switches[sw].Segments[grid.From]]
			})
		if p.isLive(segment) && (draft.IsDead(segment) || draft.HoldsKnownFault(segment)) &&
			(!p.needsReport[segment] && !isBehindSuspect || p.isSensed(segment)) {
			p.reportViolation(errLoggedDead, "%s has %v", p.model.SegmentID(segment), draft.Segment(segment).Condition)
		}
		if id := p.model.SegmentID(segment); p.isLive(segment) && draft.IsDead(segment) && !isListedAsPossiblyLive[id] {
			p.reportViolation(errLoggedDead, "the row of %s does not say that it may be live", id)
		}
		if !p.isLive(segment) && !isListed[p.model.SegmentID(segment)] {
			p.reportViolation(errUnlistedOutage, "%s is dead", p.model.SegmentID(segment))
		}
		if p.removeFaults[segment] != nil && draft.IsDead(segment) && p.getVerdict(p.model.SegmentID(segment)) == estimate.Clear && len(draft.FailedTestsOf(segment)) == 0 {
			p.reportViolation(errForgottenFault, "%s is dead and counts as clear", p.model.SegmentID(segment))
		}
	}
}
