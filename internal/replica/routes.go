package replica

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica/linkscore"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const (
	// A route is suspect once suspectRouteCount datagrams in a row have had no reply through it.
	suspectRouteCount = 6
	// A suspect route is probed at each suspectRouteInterval, within routeProbeShare of its collector.
	suspectRouteInterval = 100 * time.Millisecond
	routeProbeShare      = 0.08
	// A route through a follower, and one to a substation that answers no replica, is probed idleRouteDivisor times less often.
	idleRouteDivisor = 10
	// maxRouteProbesPerReview bounds the probes when many substations fail at once.
	maxRouteProbesPerReview = 8
	// maxRouteRoundTrip is the slowest reply that shows a usable route. Commands expire on a much slower one.
	maxRouteRoundTrip = 1500 * time.Millisecond
)

// route is the leader's path to the controllers of one substation.
type route struct {
	linkscore.Route
	// unansweredCount datagrams have asked for a reply since the last one came through Via. The count reached suspectRouteCount at suspectSince.
	unansweredCount int
	suspectSince    time.Duration
	// probes holds those that may still be answered.
	probes   linkscore.History
	probedAt time.Duration
	// probeCount rotates the choice of controllers.
	probeCount uint64
	// lastReceiver is the index of the replica that got the latest reply, at repliedAt.
	lastReceiver int
	repliedAt    time.Duration
}

func (r *route) observeRequest(now time.Duration) {
	if r.unansweredCount++; r.unansweredCount == suspectRouteCount {
		r.suspectSince = now
	}
}

func (r *route) isSuspect(now, replyTimeout time.Duration) bool {
	return r.unansweredCount >= suspectRouteCount && now-r.suspectSince > replyTimeout
}

// routeTable has the leader reach each substation through a follower, while only that follower's link to it works.
// A handover cannot do that, since each replica may have lost another substation.
type routeTable struct {
	*Replica
	// bySubstation is valid for model and term. It is empty unless this replica leads.
	bySubstation []route
	model        *grid.Model
	term         uint64
	// lastProbedIndex makes the substations take turns.
	lastProbedIndex int
}

// resetIfOutdated gives a new term or model direct routes.
func (t *routeTable) resetIfOutdated() {
	switch model := t.Model(); {
	case !t.fieldCheck.isActive():
		t.bySubstation = nil
	case t.bySubstation == nil || t.model != model || t.term != t.status.Term:
		t.bySubstation, t.model, t.term = make([]route, len(model.Substations)), model, t.status.Term
		for index := range t.bySubstation {
			t.bySubstation[index].Via, t.bySubstation[index].lastReceiver = t.config.Index, t.config.Index
		}
	}
}

// getRoute returns the route to the controller of sw, or nil.
func (t *routeTable) getRoute(sw grid.SwitchIndex) *route {
	if t.bySubstation == nil || t.model != t.Model() || sw == grid.None {
		return nil
	}
	return &t.bySubstation[t.model.GetSubstation(sw)]
}

// observeReply takes a reply that the controller of sw sent directly to the replica with the index receiver.
func (t *routeTable) observeReply(sw grid.SwitchIndex, receiver int) {
	if r := t.getRoute(sw); r != nil {
		if r.lastReceiver, r.repliedAt = receiver, t.now; r.Via == receiver {
			r.unansweredCount = 0
		}
	}
}

// isStatusDelayed reports that the stored status of sw and the stamp that it echoes together took over maxRouteRoundTrip.
func (t *routeTable) isStatusDelayed(sw grid.SwitchIndex) bool {
	link := t.supervisor.Links.Link(sw)
	sentAt, _ := t.supervisor.Links.Clocks.Translate(link.Status.Clock, link.Status.Stamp)
	return sentAt != state.Never &&
		link.ReceivedAt-sentAt-(link.Status.Time-link.Status.ContactTime) > maxRouteRoundTrip+t.getInputDelay()
}

// reviewRoutes scores the probes that are overdue, and starts those that are due.
func (t *routeTable) reviewRoutes() {
	listeners, firstIndex, probeCount := t.health.getListenerMask(), t.lastProbedIndex+1, 0
	for offset := range t.bySubstation {
		index := (firstIndex + offset) % len(t.bySubstation)
		r, substation := &t.bySubstation[index], &t.model.Substations[index]
		if r.Via == t.config.Index && r.unansweredCount < suspectRouteCount && len(r.probes) == 0 {
			continue
		}
		previous, replyTimeout := r.Via, t.getReplyTimeout(substation)
		for ; len(r.probes) > 0 && t.now-r.probes[0].SentAt > replyTimeout+followerAllowance; r.probes = r.probes[1:] {
			r.ObserveProbe(&r.probes[0], t.config.Index)
		}
		if r.LimitTo(listeners, t.config.Index); r.Via != previous {
			t.observeChange(r, substation)
		}
		if probeCount < maxRouteProbesPerReview && t.isProbeDue(r, substation, replyTimeout) {
			probeCount++
			t.lastProbedIndex = index
			t.probeRoute(r, substation)
		}
	}
}

// divertSuspectRoutes takes the verdict that the whole link of the replica with the index via is better than the leader's.
func (t *routeTable) divertSuspectRoutes(via int) {
	for index := range t.bySubstation {
		r, substation := &t.bySubstation[index], &t.model.Substations[index]
		if r.Via == t.config.Index && r.unansweredCount > 0 && r.isSuspect(t.now, t.getReplyTimeout(substation)) {
			r.Route = linkscore.Route{Via: via}
			t.observeChange(r, substation)
		}
	}
}

func (t *routeTable) observeChange(r *route, substation *grid.Substation) {
	r.unansweredCount = 0
	t.supervisor.Counters["substation_route_changed"]++
	t.config.Logger.Warn("the route to a substation changed", "substation", substation.ID, "via_replica", r.Via)
}

func (t *routeTable) getReplyTimeout(substation *grid.Substation) time.Duration {
	return min(2*t.supervisor.Links.RoundTrip(substation.Switches[0]), maxRouteRoundTrip) + t.getInputDelay()
}

func (t *routeTable) isProbeDue(r *route, substation *grid.Substation, replyTimeout time.Duration) bool {
	airTime := time.Duration(probeBytes*t.config.Count) * t.supervisor.Links.GetByteTime(substation.Switches[0], t.config.Settings.CollectorKbitS)
	interval := max(suspectRouteInterval, time.Duration(float64(airTime)/routeProbeShare))
	isSuspect := r.isSuspect(t.now, replyTimeout)
	if !isSuspect || r.IsSilent() {
		interval *= idleRouteDivisor
	}
	return (isSuspect || r.Via != t.config.Index) && t.now-r.probedAt >= interval
}

func (t *routeTable) probeRoute(r *route, substation *grid.Substation) {
	r.probedAt = t.now
	for range maxTargetDraws {
		r.probeCount++
		if sw := drawSwitch(substation.Switches, r.probeCount); t.model.Switches[sw].Remote {
			t.fieldCheck.requestProbe(sw, &r.probes)
			return
		}
	}
}
