package driver

import (
	"slices"
	"strconv"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	planPollPeriod = 200 * time.Millisecond
	// fullListPeriod is how often a poll lists all plans, to find lost ones. A run of days makes only
	// maxFullListCount such polls, since each lists up to 10,000 plans and a lost plan stays lost.
	fullListPeriod   = 5 * time.Second
	maxFullListCount = 2000
	// maxStaleness is how far behind an answer may be.
	maxStaleness = 5 * time.Second
)

type seenPlan struct {
	id      uint64
	version uint64
	state   trace.PlanState
	purpose string
	steps   []trace.SwitchPosition
}

type plans struct {
	byID        map[uint64]*seenPlan
	applied     []*seenPlan // those that the supervisor must still list
	version     uint64      // of the newest answer
	versionTime time.Duration
	pollCount   int
	nextFull    time.Duration
}

// pollPlans asks the replicas in turn, so that one that is paused or cut off delays nothing.
func (d *Driver) pollPlans() {
	p := &d.plans
	request := &fenmarkv1.ListPlansRequest{AfterVersion: p.version}
	if d.now >= p.nextFull || d.Scenario.Duration()-d.now <= sweepLead {
		request.AfterVersion = 0
	}
	sentAt := d.now
	d.sendRequest(p.pollCount%d.Scenario.Replicas, request, func(outcome result) {
		if response, answered := outcome.message.(*fenmarkv1.ListPlansResponse); answered {
			d.handlePlans(sentAt, request.AfterVersion == 0, response)
		}
	})
	p.pollCount++
	d.timers.Push(d.now+planPollPeriod, d.pollPlans)
}

func (d *Driver) handlePlans(sentAt time.Duration, isFull bool, response *fenmarkv1.ListPlansResponse) {
	p := &d.plans
	// An answer behind the newest one is stale, unless it is later than any
	// permitted staleness: then the log went backward, and the answer counts.
	if response.Version < p.version && (!isFull || sentAt-p.versionTime <= maxStaleness) {
		return
	}
	if response.Version != p.version {
		p.version, p.versionTime = response.Version, d.now
	}
	for _, plan := range response.Plans {
		d.observePlan(plan)
	}
	if isFull {
		p.nextFull = d.now + max(fullListPeriod, d.Scenario.Duration()/maxFullListCount)
		d.findLostPlans(response)
	}
}

func (d *Driver) observePlan(plan *fenmarkv1.Plan) {
	state := trace.PlanState(strings.ToLower(strings.TrimPrefix(plan.State.String(), "STATE_")))
	steps := make([]trace.SwitchPosition, len(plan.Steps))
	for i, step := range plan.Steps {
		steps[i] = trace.SwitchPosition{Switch: step.Switch, Position: convertPosition(step.Position)}
	}
	seen := d.plans.byID[plan.Id]
	if seen == nil {
		seen = &seenPlan{id: plan.Id}
		d.plans.byID[plan.Id] = seen
	}
	seen.version = plan.Version
	if plan.Purpose != fenmarkv1.Plan_PURPOSE_UNSPECIFIED {
		seen.purpose = strings.ToLower(strings.TrimPrefix(plan.Purpose.String(), "PURPOSE_"))
	}
	if state == seen.state && slices.Equal(steps, seen.steps) {
		return
	}
	if state == trace.PlanApplied && seen.state != trace.PlanApplied {
		d.plans.applied = append(d.plans.applied, seen)
	}
	seen.state, seen.steps = state, steps
	d.recordPlan(seen)
}

func (d *Driver) findLostPlans(response *fenmarkv1.ListPlansResponse) {
	listed := make(map[uint64]bool, len(response.Plans))
	for _, plan := range response.Plans {
		listed[plan.Id] = true
	}
	d.plans.applied = slices.DeleteFunc(d.plans.applied, func(seen *seenPlan) bool {
		if !listed[seen.id] && seen.version > response.PrunedVersion {
			seen.state = trace.PlanLost
			d.recordPlan(seen)
		}
		return !listed[seen.id]
	})
}

func (d *Driver) recordPlan(seen *seenPlan) {
	d.writeRecord(trace.Record{Type: trace.TypePlan, ID: strconv.FormatUint(seen.id, 10), State: seen.state, Steps: seen.steps, Purpose: seen.purpose})
}
