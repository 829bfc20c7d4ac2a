package replica_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
)

var (
	viewer = replica.Caller{Name: "vera", Role: fenmarkv1.Role_ROLE_VIEWER}
	alice  = replica.Caller{Name: "alice", Role: fenmarkv1.Role_ROLE_OPERATOR}
	bob    = replica.Caller{Name: "bob", Role: fenmarkv1.Role_ROLE_OPERATOR}
)

func (g *modelGroup) submitRequest(index int, caller replica.Caller, request proto.Message) uint64 {
	g.lastID++
	g.replicas[index].HandleRequest(g.readClock(index), g.lastID, caller, request)
	return g.lastID
}

// callReplica returns the response, which must have the expected code.
func (g *modelGroup) callReplica(index int, caller replica.Caller, request proto.Message, expected fenmarkv1.Refusal_Code) replica.Response {
	g.t.Helper()
	id := g.submitRequest(index, caller, request)
	g.advanceTime(20 * time.Millisecond)
	response, isAnswered := g.responses[id]
	if !isAnswered || response.Refusal.GetCode() != expected || (response.Message == nil) == (response.Refusal == nil) {
		g.t.Fatalf("%T{%v} by %s: the response is %+v, expected the code %v", request, request, caller.Name, response, expected)
	}
	return response
}

func (g *modelGroup) commitWrite(caller replica.Caller, request proto.Message) *fenmarkv1.WriteResponse {
	g.t.Helper()
	return g.callReplica(g.findLeader(), caller, request, accepted).Message.(*fenmarkv1.WriteResponse)
}

func (g *modelGroup) listTags() []*fenmarkv1.Tag {
	g.t.Helper()
	return g.callReplica(g.requireLeader(), viewer, &fenmarkv1.ListTagsRequest{}, accepted).Message.(*fenmarkv1.ListTagsResponse).Tags
}

// encodeRecords returns the leader's committed records, without the clocks.
func (g *modelGroup) encodeRecords() string {
	g.t.Helper()
	backup, ok := g.replicas[g.findLeader()].Backup(g.now)
	if !ok {
		g.t.Fatal("the leader refuses a backup")
	}
	snapshot, err := state.Decode(backup.Data)
	g.check(err)
	snapshot.LogTimeMs, snapshot.WallMs = 0, 0
	data, err := snapshot.MarshalVT()
	g.check(err)
	return string(data)
}

// listValidWrites returns writes that the initial state accepts.
func listValidWrites(options *fenmarkv1.WriteOptions) []supervisor.WriteRequest {
	return []supervisor.WriteRequest{
		&fenmarkv1.PlaceTagRequest{Options: options, Bus: "b2"},
		&fenmarkv1.PlaceTagRequest{Options: options, Switch: "cb2"},
		&fenmarkv1.ReportRepairRequest{Options: options, Bus: "b2", ReturnToNormal: true},
		&fenmarkv1.SetForecastRequest{Options: options, Profile: []*fenmarkv1.SetForecastRequest_Step{{Scale: 1.2}}},
		&fenmarkv1.SetModeRequest{Options: options, Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "f1"},
		&fenmarkv1.SetModeRequest{Options: options, Mode: fenmarkv1.Mode_MODE_DISABLED, Substation: "t2"},
		&fenmarkv1.SetClosingStoppedRequest{Options: options, Stopped: true},
		&fenmarkv1.MarkSwitchRequest{Options: options, Switch: "s1", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD},
		&fenmarkv1.MarkSwitchRequest{Options: options, Switch: "tie", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED},
		&fenmarkv1.OperateSwitchRequest{Options: options, Switch: "s1", Position: fenmarkv1.Position_POSITION_OPEN},
	}
}

func TestOnlyAnOperatorAtTheLeaderChangesTheState(t *testing.T) {
	dryRuns := listValidWrites(&fenmarkv1.WriteOptions{DryRun: true})
	for index, request := range listValidWrites(nil) {
		g := startModelGroup(t, 0)
		leader, before := g.findLeader(), g.encodeRecords()
		g.callReplica(leader, viewer, request, fenmarkv1.Refusal_CODE_FORBIDDEN)
		if named := g.callReplica((leader+1)%groupSize, alice, request, fenmarkv1.Refusal_CODE_NOT_LEADER).Refusal.Leader; int(named) != leader {
			t.Errorf("a follower names replica %d as the leader, expected %d", named, leader)
		}
		if response := g.commitWrite(alice, dryRuns[index]); response.Version != 0 || response.Id != 0 || g.encodeRecords() != before {
			t.Errorf("%T: a dry run (response %v) or a refused write changed the state", request, response)
		}
		if response := g.commitWrite(alice, request); response.Version == 0 || g.encodeRecords() == before {
			t.Errorf("%T: the write (response %v) changed nothing", request, response)
		}
	}
}

func TestCallerWithoutARoleCannotRead(t *testing.T) {
	g := startModelGroup(t, 0)
	for _, request := range []proto.Message{
		&fenmarkv1.GetStatusRequest{}, &fenmarkv1.GetSwitchStatesRequest{}, &fenmarkv1.ListPlansRequest{}, &fenmarkv1.ListTagsRequest{}, &fenmarkv1.ListOutagesRequest{},
	} {
		g.callReplica(g.findLeader(), replica.Caller{Name: "nobody"}, request, fenmarkv1.Refusal_CODE_FORBIDDEN)
		g.callReplica(g.findLeader(), viewer, request, accepted)
	}
}

func TestRefusedWriteNamesItsCauseAndChangesNothing(t *testing.T) {
	const (
		invalid, notFound, unsafe = fenmarkv1.Refusal_CODE_INVALID, fenmarkv1.Refusal_CODE_NOT_FOUND, fenmarkv1.Refusal_CODE_UNSAFE
		open, closed              = fenmarkv1.Position_POSITION_OPEN, fenmarkv1.Position_POSITION_CLOSED
		advisory                  = fenmarkv1.Mode_MODE_ADVISORY
	)
	type profile = []*fenmarkv1.SetForecastRequest_Step
	g := startModelGroup(t, 0)
	before := g.encodeRecords()
	for _, c := range []struct {
		request proto.Message
		code    fenmarkv1.Refusal_Code
		reason  string
	}{
		{&fenmarkv1.PlaceTagRequest{}, invalid, "exactly one"},
		{&fenmarkv1.PlaceTagRequest{Bus: "b2", Switch: "s1"}, invalid, "exactly one"},
		{&fenmarkv1.PlaceTagRequest{Bus: "b9"}, notFound, `no bus has the id "b9"`},
		{&fenmarkv1.PlaceTagRequest{Switch: "s9"}, notFound, `no switch has the id "s9"`},
		{&fenmarkv1.PlaceTagRequest{Bus: "b2", Options: &fenmarkv1.WriteOptions{Reason: strings.Repeat("x", 2001)}}, invalid, "reason"},
		{&fenmarkv1.PlaceTagRequest{Bus: "b2", Options: &fenmarkv1.WriteOptions{IdempotencyKey: strings.Repeat("x", 129)}}, invalid, "idempotency_key"},
		{&fenmarkv1.ReleaseTagRequest{Id: 9}, notFound, "id 9"},
		{&fenmarkv1.ReportRepairRequest{Bus: "b9", ReturnToNormal: true}, notFound, `"b9"`},
		{&fenmarkv1.ReturnToNormalRequest{Feeder: "f9"}, notFound, `"f9"`},
		{&fenmarkv1.ReleaseHoldRequest{Bus: "b9"}, notFound, `"b9"`},
		{&fenmarkv1.SetForecastRequest{}, invalid, "0 steps"},
		{&fenmarkv1.SetForecastRequest{Profile: profile{{Scale: -1}}}, invalid, "profile[0]"},
		{&fenmarkv1.SetForecastRequest{Profile: profile{{Scale: math.NaN()}}}, invalid, "profile[0]"},
		{&fenmarkv1.SetForecastRequest{Profile: profile{{AtS: math.Inf(1), Scale: 1}}}, invalid, "profile[0]"},
		{&fenmarkv1.SetForecastRequest{Profile: profile{{AtS: 2, Scale: 1}, {AtS: 1, Scale: 1}}}, invalid, "profile[1]"},
		{&fenmarkv1.SetModeRequest{}, invalid, "mode"},
		{&fenmarkv1.SetModeRequest{Mode: 9}, invalid, "mode is 9"},
		{&fenmarkv1.SetModeRequest{Mode: advisory, Feeder: "f1", Substation: "north"}, invalid, "at most one"},
		{&fenmarkv1.SetModeRequest{Mode: advisory, Feeder: "f9"}, notFound, `"f9"`},
		{&fenmarkv1.SetModeRequest{Mode: advisory, Substation: "south"}, notFound, `"south"`},
		{&fenmarkv1.OperateSwitchRequest{Switch: "s9", Position: open}, notFound, `"s9"`},
		{&fenmarkv1.OperateSwitchRequest{Switch: "s1"}, invalid, "position"},
		{&fenmarkv1.OperateSwitchRequest{Switch: "s1", Position: closed}, unsafe, "already"},
		{&fenmarkv1.OperateSwitchRequest{Switch: "tie", Position: closed}, unsafe, "no controller"},
		{&fenmarkv1.DecidePlanRequest{Id: 9, Decision: fenmarkv1.DecidePlanRequest_DECISION_APPROVE}, notFound, "id 9"},
		{&fenmarkv1.ProbeSegmentRequest{Bus: "b2"}, unsafe, "not marked as faulted"},
		{&fenmarkv1.MarkSwitchRequest{Switch: "s1"}, invalid, "mark"},
		{&fenmarkv1.MarkSwitchRequest{Switch: "s1", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, invalid, "has a controller"},
		{&fenmarkv1.MarkSwitchRequest{Switch: "s9", Mark: fenmarkv1.MarkSwitchRequest_MARK_FIXED}, notFound, `"s9"`},
	} {
		if reason := g.callReplica(g.findLeader(), alice, c.request, c.code).Refusal.Reason; !strings.Contains(reason, c.reason) {
			t.Errorf("%T{%v}: the reason is %q, expected it to contain %q", c.request, c.request, reason, c.reason)
		}
		if g.encodeRecords() != before {
			t.Fatalf("%T{%v} changed the state", c.request, c.request)
		}
	}
}

func TestOnlyTheHolderOrAnOverrideReleasesATag(t *testing.T) {
	g := startModelGroup(t, 0)
	first, second := g.commitWrite(alice, &fenmarkv1.PlaceTagRequest{Bus: "b2"}).Id, g.commitWrite(alice, &fenmarkv1.PlaceTagRequest{Bus: "b2"}).Id
	override := &fenmarkv1.ReleaseTagRequest{Id: first, Override: true, Options: &fenmarkv1.WriteOptions{Reason: "the holder is off shift"}}
	g.callReplica(g.findLeader(), bob, override, fenmarkv1.Refusal_CODE_FORBIDDEN)
	g.callReplica(g.findLeader(), administrator, &fenmarkv1.ReleaseTagRequest{Id: first}, fenmarkv1.Refusal_CODE_FORBIDDEN)
	g.callReplica(g.findLeader(), administrator, &fenmarkv1.ReleaseTagRequest{Id: first, Override: true}, fenmarkv1.Refusal_CODE_INVALID)
	g.commitWrite(administrator, override)
	if tags := g.listTags(); len(tags) != 1 || tags[0].Id != second || !tags[0].Confirmed {
		t.Fatalf("the tags are %v, expected only the confirmed tag %d", tags, second)
	}
	g.commitWrite(alice, &fenmarkv1.ReleaseTagRequest{Id: second})
	if tags := g.listTags(); len(tags) != 0 {
		t.Errorf("the tags are %v, expected none", tags)
	}
}

func TestIdempotencyKeySurvivesFailoverAndSnapshots(t *testing.T) {
	for _, snapshotEntries := range []int{0, 2} {
		g := startModelGroup(t, snapshotEntries)
		options := &fenmarkv1.WriteOptions{IdempotencyKey: "key"}
		request := &fenmarkv1.PlaceTagRequest{Options: options, Bus: "b2"}
		uncommitted := g.submitRequest(g.findLeader(), alice, request)
		first := g.commitWrite(alice, request)
		g.commitWrite(bob, request) // Keys belong to their caller.
		g.callReplica(g.findLeader(), alice, &fenmarkv1.SetClosingStoppedRequest{Options: options}, fenmarkv1.Refusal_CODE_INVALID)
		g.check(g.startReplica(g.findLeader(), g.initial))
		g.advanceTime(2 * time.Second)
		if repeated := g.commitWrite(alice, request); !proto.Equal(repeated, first) || !proto.Equal(g.responses[uncommitted].Message, first) {
			t.Errorf("the responses are %v, %v and %v; expected them to be equal", g.responses[uncommitted].Message, first, repeated)
		}
		if tags := g.listTags(); len(tags) != 2 {
			t.Errorf("the tags are %v, expected one for each caller", tags)
		}
	}
}

func TestIdempotencyKeyWithOtherArgumentsIsRefused(t *testing.T) {
	g := startModelGroup(t, 0)
	options := &fenmarkv1.WriteOptions{IdempotencyKey: "key"}
	g.commitWrite(alice, &fenmarkv1.PlaceTagRequest{Options: options, Bus: "b2"})
	// Success would tell the caller that b3 is tagged.
	g.callReplica(g.findLeader(), alice, &fenmarkv1.PlaceTagRequest{Options: options, Bus: "b3"}, fenmarkv1.Refusal_CODE_INVALID)
}

func TestIsolatedLeaderConfirmsNothingAndStopsAnswering(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	g.isolated = g.findLeader()
	request := &fenmarkv1.PlaceTagRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "key"}, Bus: "b2"}
	ids := []uint64{
		g.submitRequest(g.isolated, alice, request), g.submitRequest(g.isolated, alice, request),
		g.submitRequest(g.isolated, viewer, &fenmarkv1.ListTagsRequest{}),
	}
	for _, id := range ids {
		g.expectCode(id, fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN)
	}
	g.callReplica(g.isolated, viewer, &fenmarkv1.GetSwitchStatesRequest{}, fenmarkv1.Refusal_CODE_STALE)
	if _, ok := g.replicas[g.isolated].Backup(g.now); ok {
		t.Error("the isolated replica gives a backup")
	}
	g.acknowledgeWrite(request)
	g.isolated = -1
	g.advanceTime(2 * time.Second)
	if tags := g.listTags(); len(tags) != 1 {
		t.Errorf("the tags are %v, expected one", tags)
	}
}

func TestOnlyAChangedModeReissuesGrants(t *testing.T) {
	g := startModelGroup(t, 0)
	getGrantVersion := func() uint64 {
		snapshot, err := state.Decode([]byte(g.encodeRecords()))
		g.check(err)
		return snapshot.Policy.GetGrantVersion()
	}
	first := g.commitWrite(alice, &fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY})
	g.commitWrite(alice, &fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY})
	if actual := getGrantVersion(); actual != first.Version {
		t.Errorf("the grant version is %d after a repeated mode, expected %d", actual, first.Version)
	}
}
