package leadertest

import (
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func (f *Fixture) SetFeederMode(feeder string, mode fenmarkv1.Mode) {
	f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: feeder, Mode: mode}, "")
	f.AdvanceTime(SettleTime)
}

func (f *Fixture) ApprovePlan(reviewed *statepb.Plan, expectedRefusal string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.DecidePlanRequest{Id: reviewed.Id, Version: reviewed.Version,
		Decision: fenmarkv1.DecidePlanRequest_DECISION_APPROVE}, expectedRefusal)
}

// PlaceConfirmedTag returns the id of the tag.
func (f *Fixture) PlaceConfirmedTag(request *fenmarkv1.PlaceTagRequest) uint64 {
	f.T.Helper()
	f.SendWrite(request, "")
	id := f.Response.Message.(*fenmarkv1.WriteResponse).Id
	f.WaitUntil(func() bool { return f.GetTerm().Committed.Tag(id).Confirmed })
	return id
}

func (f *Fixture) MarkPosition(id string, mark fenmarkv1.MarkSwitchRequest_Mark) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: id, Mark: mark}, "")
	f.AdvanceTime(time.Second)
}

func (f *Fixture) ReleaseHold(bus string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: bus}, "")
	f.AdvanceTime(SettleTime)
}

func (f *Fixture) ReportWithFinding(finding fenmarkv1.ReportRepairRequest_Finding, buses ...string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: buses[0], MoreBuses: buses[1:], Finding: finding}, "")
	f.AdvanceTime(time.Second)
}

func (f *Fixture) ReplaceFuse(id string) {
	f.T.Helper()
	f.MoveByHand(id, scenario.PositionClosed)
	f.MarkPosition(id, fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
}

// SetForecast takes pairs of at_s and scale.
func (f *Fixture) SetForecast(values ...float64) {
	f.T.Helper()
	request := &fenmarkv1.SetForecastRequest{}
	for i := 0; i < len(values); i += 2 {
		request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: values[i], Scale: values[i+1]})
	}
	f.SendWrite(request, "")
}

func (f *Fixture) CloseAndSettle(id, expectedRefusal string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_CLOSED}, expectedRefusal)
	f.AdvanceTime(SettleTime)
}

func NewClosedMark(id string) *fenmarkv1.MarkSwitchRequest {
	return &fenmarkv1.MarkSwitchRequest{Switch: id, Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}
}

// ParseSteps parses steps such as "open a12".
func ParseSteps(steps ...string) (positions []*fenmarkv1.SwitchPosition) {
	for _, step := range steps {
		verb, id, _ := strings.Cut(step, " ")
		position := map[string]fenmarkv1.Position{
			"open": fenmarkv1.Position_POSITION_OPEN, "close": fenmarkv1.Position_POSITION_CLOSED,
		}[verb]
		positions = append(positions, &fenmarkv1.SwitchPosition{Switch: id, Position: position})
	}
	return positions
}

func (f *Fixture) OpenOrder(steps ...string) uint64 {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Steps: ParseSteps(steps...)}, "")
	id := f.Response.Message.(*fenmarkv1.WriteResponse).Id
	f.AdvanceTime(2 * time.Second)
	return id
}

func (f *Fixture) CompleteOrder(id uint64, exceptions ...string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.CompleteOrderRequest{Id: id, Positions: ParseSteps(exceptions...)}, "")
	f.AdvanceTime(SettleTime)
}

const (
	Found        = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	NothingFound = fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
	ToFuses      = fenmarkv1.ReportRepairRequest_EXTENT_TO_FUSES
)

func (f *Fixture) ReportFinding(bus string, finding fenmarkv1.ReportRepairRequest_Finding) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, Finding: finding, Extent: ToFuses}, "")
	f.AdvanceTime(SettleTime)
}

func BuildLiveLineTag(bus string) *fenmarkv1.PlaceTagRequest {
	return &fenmarkv1.PlaceTagRequest{Bus: bus, Kind: fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE}
}

func (f *Fixture) ReportRepair(bus string, moreBuses ...string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, MoreBuses: moreBuses}, "")
	f.AdvanceTime(SettleTime)
}

var Administrator = replica.Caller{Name: "admin", Role: fenmarkv1.Role_ROLE_ADMINISTRATOR}

// OpenSwitch opens a switch as an operator, which holds what loses supply.
func (f *Fixture) OpenSwitch(id string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(SettleTime)
}

// CloseSwitch returns as soon as the request is answered.
func (f *Fixture) CloseSwitch(id, expectedRefusal string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_CLOSED}, expectedRefusal)
}

func (f *Fixture) PlaceTag(bus string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: bus, Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}}, "")
}

func (f *Fixture) RepairAndReturn(bus string) {
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, ReturnToNormal: true}, "")
	f.AdvanceTime(3 * SettleTime)
}

// PlayStorm leaves b2 held and tagged, a fault located in a2, one in a4 that a line test has found, and one in c3,
// behind a silent switch, and returns delay after that one began.
func (f *Fixture) PlayStorm(delay time.Duration) (endStorm []func()) {
	f.MoveByHand("b12", scenario.PositionOpen)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "b12", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.PlaceTag("b2")
	endStorm = append(endStorm, f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"}))
	f.AdvanceTime(150 * time.Millisecond)
	endStorm = append(endStorm, f.PlayFault("a4"), f.CutRadio("c23"))
	f.AdvanceTime(SettleTime)
	endStorm = append(endStorm, f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "c3"}))
	f.AdvanceTime(delay)
	return endStorm
}

func (f *Fixture) SetClosingStopped(isStopped bool) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: isStopped, Options: &fenmarkv1.WriteOptions{Reason: "test"}},
		"")
}
