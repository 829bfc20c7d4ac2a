package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

// detachedQueries drives the QueryServers of a group, as the goroutines of their servers would.
type detachedQueries struct {
	*modelGroup
	servers [groupSize]*replica.QueryServer
}

func detachQueries(g *modelGroup) *detachedQueries {
	d := &detachedQueries{modelGroup: g}
	for index, r := range g.replicas {
		d.servers[index] = r.GetQueryServer()
	}
	return d
}

func (d *detachedQueries) submitQuery(index int) uint64 {
	d.lastID++
	d.servers[index].HandleQuery(d.readClock(index), d.lastID, &fenmarkv1.GetSwitchStatesRequest{})
	return d.lastID
}

// advanceQueries makes no call on any Replica. Only the replicas with a bit in mask reach each other.
func (d *detachedQueries) advanceQueries(duration time.Duration, mask uint32) {
	for end := d.now + duration; d.now < end; d.now += time.Millisecond {
		for from, server := range d.servers {
			// The wall clock stops with the monotonic one, so that only the peers can show a suspend.
			output := server.Flush(d.readClock(from), time.UnixMilli(d.readClock(from).Milliseconds()))
			for _, message := range output.Messages {
				reply, exists := d.servers[message.To].ConfirmView(d.readClock(message.To), from, message.Data)
				if exists && mask>>from&(mask>>message.To)&1 != 0 {
					server.HandleReply(d.readClock(from), message.To, reply.Data)
				}
			}
			for _, response := range output.Responses {
				d.responses[response.ID] = response
			}
		}
	}
}

func (d *detachedQueries) expectRefusal(id uint64, description string) {
	d.t.Helper()
	if response := d.responses[id]; response.Refusal.GetCode() != fenmarkv1.Refusal_CODE_STALE {
		d.t.Errorf("%s: the response is %+v, expected CODE_STALE", description, response)
	}
}

const allReplicas = 1<<groupSize - 1

func TestQueriesAreAnsweredWhileNoReplicaFlushes(t *testing.T) {
	d := detachQueries(startModelGroup(t, 0))
	d.advanceQueries(300*time.Millisecond, allReplicas)
	for index := range groupSize {
		id := d.submitQuery(index)
		if d.advanceQueries(2*time.Millisecond, allReplicas); d.responses[id].Message == nil {
			t.Errorf("replica %d responded %+v within one round trip, expected an answer", index, d.responses[id])
		}
	}
}

// The follower's loop gets no proof while the leader is in a long turn, so its other reads time out.
func TestFollowerAnswersQueriesThroughoutALongTurnOfTheLeader(t *testing.T) {
	d := detachQueries(startModelGroup(t, 0))
	leader := d.findLeader()
	follower := d.replicas[(leader+1)%groupSize]
	follower.AwaitView(d.now, func(time.Duration) {})
	for range 100 {
		id := d.submitQuery((leader + 1) % groupSize)
		if d.advanceQueries(25*time.Millisecond, allReplicas); d.responses[id].Message == nil {
			t.Fatalf("the response at %v is %+v, expected an answer", d.now, d.responses[id])
		}
		follower.HandlePeer(d.now, leader, replica.EncodeBusyNotice())
		_, err := follower.Flush(d.now, time.UnixMilli(d.now.Milliseconds()))
		d.check(err)
	}
}

func TestQueryNeedsAMajorityWithTheLeader(t *testing.T) {
	for offset := range groupSize {
		d := detachQueries(startModelGroup(t, 0))
		leader := d.findLeader()
		index := (leader + offset) % groupSize
		id := d.submitQuery(index)
		d.advanceQueries(time.Second, allReplicas&^(1<<leader))
		d.expectRefusal(id, "with the leader cut off")
	}
}

func TestDeposedLeaderAnswersNoQuery(t *testing.T) {
	g := startModelGroup(t, 0)
	deposed := g.findLeader()
	g.suspended = deposed
	g.advanceTime(time.Second)
	g.clockLags[deposed] = 0 // It was only paused, and its last proof is recent enough.
	d := detachQueries(g)
	id := d.submitQuery(deposed)
	d.advanceQueries(time.Second, allReplicas)
	d.expectRefusal(id, "after the election of another leader")
}

func TestQueryWaitsForEveryCommittedEntry(t *testing.T) {
	g := startModelGroup(t, 0)
	follower := (g.findLeader() + 1) % groupSize
	d := detachQueries(g)
	g.isolated = follower
	g.submitTag("b2")
	g.advanceTime(20 * time.Millisecond)
	committedIndex := g.replicas[g.findLeader()].Status().Applied
	g.isolated = -1
	id := d.submitQuery(follower)
	if d.advanceQueries(10*time.Millisecond, allReplicas); !d.servers[follower].IsWaiting() {
		t.Fatalf("a follower that lacks entry %d responded %+v, expected it to wait", committedIndex, g.responses[id])
	}
	g.advanceTime(150 * time.Millisecond)
	d.advanceQueries(2*time.Millisecond, allReplicas)
	if states, _ := g.responses[id].Message.(*fenmarkv1.GetSwitchStatesResponse); states.GetLogIndex() < committedIndex {
		t.Errorf("the response is %+v, expected a log index of at least %d", g.responses[id], committedIndex)
	}
}

// The replica has not run since, so its term and its log are still the group's, and its statuses seem fresh.
func TestQueryIsNotAnsweredOnAClockThatStoodStill(t *testing.T) {
	g := startModelGroup(t, 0)
	follower := (g.findLeader() + 1) % groupSize
	g.suspended = follower
	g.advanceTime(6 * time.Second)
	d := detachQueries(g)
	id := d.submitQuery(follower)
	d.advanceQueries(time.Second, allReplicas)
	d.expectRefusal(id, "after a suspend")
}

// No peer can show a suspend of every replica.
func TestQueryIsNotAnsweredBetweenAJumpOfTheWallClockAndTheNextFlush(t *testing.T) {
	d := detachQueries(startModelGroup(t, 0))
	server := d.servers[0]
	d.submitQuery(0)
	wall := time.UnixMilli(d.now.Milliseconds()).Add(time.Minute)
	for _, message := range server.Flush(d.now, wall).Messages {
		reply, _ := d.servers[message.To].ConfirmView(d.now, 0, message.Data)
		server.HandleReply(d.now, message.To, reply.Data)
	}
	if responses := server.Flush(d.now, wall).Responses; len(responses) != 0 {
		t.Fatalf("the responses are %+v, expected none before the replica's flush", responses)
	}
	_, err := d.replicas[0].Flush(d.now, wall)
	if d.check(err); len(server.Flush(d.now, wall).Responses) != 1 {
		t.Error("the query has no response after the replica's flush, expected one")
	}
}
