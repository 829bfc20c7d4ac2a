package replica

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// Under a collector that is too narrow for fresh heartbeats, a query has the leader poll its switches, and waits briefly
// for the stale ones. That only delays the query: it is then served like any other, and a stale position stays unknown.

const (
	// A query waits up to refreshTimeout for the statuses that are older than staleAge.
	refreshTimeout = 500 * time.Millisecond
	staleAge       = 4500 * time.Millisecond
	// A query about more than maxRefreshedSwitches causes no poll, and one past maxHeldQueries does not wait.
	maxRefreshedSwitches = 512
	maxHeldQueries       = 256
)

var (
	xQuery = fieldlink.GetSetting("QUERY", 0)
)

// heldQuery waits until deadline for a status from each controller in awaited, which holds their addresses.
type heldQuery struct {
	request
	awaited  []int
	deadline time.Duration
}

// holdQueries takes the queries that wait for polls out of the queued requests, and returns those that have waited.
func (r *Replica) holdQueries() {
	r.requests.queued = slices.DeleteFunc(r.requests.queued, func(q request) bool {
		query, isQuery := q.message.(*fenmarkv1.GetSwitchStatesRequest)
		if !isQuery || q.caller.Role < fenmarkv1.Role_ROLE_VIEWER || xQuery == 0 {
			return false
		}
		awaited := r.refreshSwitches(r.listQueriedSwitches(query))
		if len(awaited) == 0 || len(r.heldQueries) == maxHeldQueries || xQuery == 1 {
			return false
		}
		r.heldQueries = append(r.heldQueries, heldQuery{q, awaited, r.now + refreshTimeout})
		return true
	})
	r.heldQueries = slices.DeleteFunc(r.heldQueries, func(held heldQuery) bool {
		if r.now < held.deadline && slices.ContainsFunc(held.awaited, func(address int) bool { return r.isStale(r.Model().FindSwitchAt(address)) }) {
			return false
		}
		r.requests.queued = append(r.requests.queued, held.request)
		return true
	})
}

func (r *Replica) getHeldQueryDeadline() time.Duration {
	if len(r.heldQueries) == 0 {
		return never
	}
	return r.heldQueries[0].deadline
}

// listQueriedSwitches returns the switches that query names, or none if those exceed maxRefreshedSwitches.
func (r *Replica) listQueriedSwitches(query *fenmarkv1.GetSwitchStatesRequest) (switches []grid.SwitchIndex) {
	model := r.Model()
	for _, id := range query.GetSwitches() {
		if sw, isKnown := model.SwitchByID[id]; isKnown {
			switches = append(switches, sw)
		}
	}
	for _, id := range query.GetFeeders() {
		if feeder, isKnown := model.FeederByID[id]; isKnown && len(switches) <= maxRefreshedSwitches {
			switches = append(switches, model.Feeders[feeder].Switches...)
		}
	}
	if len(switches) > maxRefreshedSwitches {
		return nil
	}
	return switches
}

// refreshSwitches has the leader poll those of switches that are under a narrow collector. It returns the addresses of the stale ones.
func (r *Replica) refreshSwitches(switches []grid.SwitchIndex) (stale []int) {
	for _, sw := range switches {
		if r.Model().Switches[sw].Remote && fieldlink.IsPolled(r.supervisor.GetHeartbeat(sw)) {
			if r.requestPosition(sw); r.isStale(sw) {
				stale = append(stale, r.Model().GetAddress(sw))
			}
		}
	}
	return stale
}

func (r *Replica) requestPosition(sw grid.SwitchIndex) {
	if leader := r.GetActiveLeader(); leader != nil {
		leader.Contacts.HandleQuery(sw)
	} else if len(r.relay.queried) < maxIncompleteCount {
		r.relay.queried = append(r.relay.queried, uint32(r.Model().GetAddress(sw)))
	}
}

func (r *Replica) isStale(sw grid.SwitchIndex) bool {
	return sw != grid.None && r.supervisor.Links.Link(sw).SampledAfter < r.now-staleAge
}
