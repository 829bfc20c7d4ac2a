package replica_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

const groupSize = 3

var administrator = replica.Caller{Name: "admin", Role: fenmarkv1.Role_ROLE_ADMINISTRATOR}

// modelGroup is a group of replicas in virtual time. It has no field until startField.
type modelGroup struct {
	t               *testing.T
	now             time.Duration
	initial         *grid.Model
	snapshotEntries int
	voteOnlyMask    uint32
	// settings replaces the default ones of a replica, and senseTimes the zero delay of a controller, from its next start.
	settings   [groupSize]supervisor.Settings
	senseTimes map[int]time.Duration
	stores     [groupSize]*memstore.Store
	replicas   [groupSize]*replica.Replica
	// clockLags holds the time for which each replica's clock has stood still, less its corrections.
	clockLags   [groupSize]time.Duration
	suspended   int
	isolated    int
	field       map[int]*fieldController
	cutLinks    map[fieldLink]bool
	delayedLink *delayedLink
	lastID      uint64
	responses   map[uint64]replica.Response
	// observeOutput, if not nil, gets the result of each Flush.
	observeOutput func(from int, output *replica.Output)
	// observeUplink, if not nil, gets each datagram that a controller sends to a replica.
	observeUplink func(fieldlink.Datagram)
}

func (g *modelGroup) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func startModelGroup(t *testing.T, snapshotEntries int) *modelGroup {
	g := &modelGroup{t: t, snapshotEntries: snapshotEntries, isolated: -1, suspended: -1, responses: map[uint64]replica.Response{}}
	var err error
	g.initial, err = grid.Load("../grid/testdata/two_feeders.json")
	g.check(err)
	for index := range groupSize {
		g.stores[index] = memstore.New()
		g.check(replication.Initialize(g.stores[index], groupSize))
		g.check(g.startReplica(index, g.initial))
	}
	g.advanceTime(2 * time.Second)
	return g
}

func (g *modelGroup) startReplica(index int, model *grid.Model) (err error) {
	g.lastID++
	g.replicas[index], err = replica.New(replica.Config{
		Index: index, Count: groupSize, Model: model, Keys: fieldlink.NewKeyring([]byte("secret")), Store: g.stores[index],
		Seed: g.lastID, Settings: cmp.Or(g.settings[index], supervisor.DefaultSettings()), SnapshotEntries: g.snapshotEntries,
		VoteOnlyMask: g.voteOnlyMask,
		AdvanceClock: func(lag time.Duration) { g.clockLags[index] -= lag },
	}, g.now)
	return err
}

func (g *modelGroup) advanceTime(duration time.Duration) {
	for end := g.now + duration; g.now < end; g.now += time.Millisecond {
		g.flushField()
		for from, r := range g.replicas {
			if from == g.suspended {
				g.clockLags[from] += time.Millisecond
				continue
			}
			output, err := r.Flush(g.readClock(from), time.UnixMilli(g.now.Milliseconds()))
			if g.check(err); g.observeOutput != nil {
				g.observeOutput(from, output)
			}
			for _, message := range output.Messages {
				if from != g.isolated && message.To != g.isolated && message.To != g.suspended {
					g.replicas[message.To].HandlePeer(g.readClock(message.To), from, message.Data)
				}
			}
			g.deliverToField(output.Datagrams)
			for _, response := range output.Responses {
				response.CompleteMessage()
				g.responses[response.ID] = response
			}
		}
	}
}

func (g *modelGroup) readClock(index int) time.Duration { return g.now - g.clockLags[index] }

func (g *modelGroup) findLeader() int {
	return slices.IndexFunc(g.replicas[:], func(r *replica.Replica) bool { return r.Status().Leading })
}

// buildChangedModel reverses the switches and buses, and renames the network.
func (g *modelGroup) buildChangedModel(name string) *grid.Model {
	network := g.initial.Network()
	slices.Reverse(network.Switches)
	slices.Reverse(network.Buses)
	network.Name = name
	model, err := network.Build()
	g.check(err)
	return model
}

func (g *modelGroup) submitModel(caller replica.Caller, name string, request supervisor.ModelRequest) uint64 {
	leader := g.replicas[g.findLeader()]
	base, _ := leader.GetModelVersion(g.now)
	var err error
	request.Change, err = modelchange.Prepare(base, g.buildChangedModel(name), nil, 0)
	g.check(err)
	g.lastID++
	leader.HandleModelRequest(g.now, g.lastID, caller, request)
	return g.lastID
}

func (g *modelGroup) submitTag(bus string) uint64 {
	g.lastID++
	g.replicas[g.findLeader()].HandleRequest(g.now, g.lastID, administrator, &fenmarkv1.PlaceTagRequest{Bus: bus})
	return g.lastID
}

func (g *modelGroup) expectCode(id uint64, expected fenmarkv1.Refusal_Code) {
	g.t.Helper()
	g.advanceTime(2 * time.Second)
	if response, isAnswered := g.responses[id]; !isAnswered || response.Refusal.GetCode() != expected {
		g.t.Fatalf("the response is %+v, expected the code %v", response, expected)
	}
}

// expectState checks every replica's model, and the leader's tags.
func (g *modelGroup) expectState(name string, taggedBuses ...string) {
	g.t.Helper()
	g.advanceTime(5 * time.Second)
	for index, r := range g.replicas {
		if model := r.Model(); model.Name != name || model.GetAddress(model.SwitchByID["cb1"]) != 0 {
			g.t.Fatalf("replica %d has the model %q with addresses %v, expected %q with cb1 at 0", index, model.Name, model.ListAddresses(), name)
		}
	}
	g.lastID++
	g.replicas[g.findLeader()].HandleRequest(g.now, g.lastID, administrator, &fenmarkv1.ListTagsRequest{})
	g.expectCode(g.lastID, accepted)
	var buses []string
	for _, tag := range g.responses[g.lastID].Message.(*fenmarkv1.ListTagsResponse).Tags {
		buses = append(buses, tag.Bus)
	}
	if !slices.Equal(buses, taggedBuses) {
		g.t.Fatalf("the tagged buses are %v, expected %v", buses, taggedBuses)
	}
}

const accepted = fenmarkv1.Refusal_CODE_UNSPECIFIED

func TestModelSurvivesRestartsAndLostDisks(t *testing.T) {
	for _, snapshotEntries := range []int{0, 2} {
		g := startModelGroup(t, snapshotEntries)
		g.submitTag("b2") // It is still uncommitted when the model is checked.
		g.expectCode(g.submitModel(administrator, "second", supervisor.ModelRequest{}), accepted)
		g.expectCode(g.submitTag("b3"), accepted)
		for index := range groupSize {
			g.check(g.startReplica(index, g.initial))
			g.expectState("second", "b2", "b3")
			g.stores[index] = memstore.New()
			g.check(g.startReplica(index, g.initial))
			g.expectState("second", "b2", "b3")
		}
		err := g.startReplica(0, g.buildChangedModel("second"))
		if err == nil { // The first Flush replays the log.
			_, err = g.replicas[0].Flush(g.now, time.Time{})
		}
		if err == nil || !strings.Contains(err.Error(), "network.json: the network has digest") {
			t.Errorf("with snapshotEntries %d, a start on another network file gives %v, expected a refusal", snapshotEntries, err)
		}
	}
}

func TestUncommittedModelIsDropped(t *testing.T) {
	g := startModelGroup(t, 0)
	g.isolated = g.findLeader()
	id := g.submitModel(administrator, "second", supervisor.ModelRequest{})
	g.advanceTime(time.Millisecond)
	g.expectCode(g.submitTag("b2"), fenmarkv1.Refusal_CODE_NOT_LEADER)
	g.expectCode(id, fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN)
	g.isolated = -1
	g.expectState("two feeders")
}

func TestModelRequestsAreChecked(t *testing.T) {
	g := startModelGroup(t, 0)
	g.expectCode(g.submitModel(replica.Caller{Role: fenmarkv1.Role_ROLE_OPERATOR}, "second", supervisor.ModelRequest{}), fenmarkv1.Refusal_CODE_FORBIDDEN)
	g.expectCode(g.submitModel(administrator, "second", supervisor.ModelRequest{ExpectedDigest: "0"}), fenmarkv1.Refusal_CODE_UNSAFE)
	g.expectCode(g.submitModel(administrator, "second", supervisor.ModelRequest{Options: &fenmarkv1.WriteOptions{DryRun: true}}), accepted)
	g.expectState("two feeders")
	keyed := supervisor.ModelRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "key"}}
	g.expectCode(g.submitModel(administrator, "second", keyed), accepted)
	g.expectCode(g.submitModel(administrator, "third", supervisor.ModelRequest{}), accepted)
	g.expectCode(g.submitModel(administrator, "second", keyed), accepted)
	g.expectState("third")
}
