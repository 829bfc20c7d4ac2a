package supervisor

import (
	"slices"
	"sync/atomic"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/planted"
)

// maxPositionAge is the promised 5 s, less an allowance for clock drift.
const maxPositionAge = 4950 * time.Millisecond

func toPosition(closed bool) fenmarkv1.Position {
	if closed {
		return fenmarkv1.Position_POSITION_CLOSED
	}
	return fenmarkv1.Position_POSITION_OPEN
}

// DescribeSwitch returns the committed state of sw. Its position is known only if
// a status that agrees with the log was provably sampled in the last 5 s.
func (s *Supervisor) DescribeSwitch(now time.Duration, sw grid.SwitchIndex) *fenmarkv1.SwitchState {
	device, record, link := &s.Committed.Model.Switches[sw], s.Committed.Switch(sw), s.Links.Link(sw)
	described := &fenmarkv1.SwitchState{
		Id: device.ID, LastKnownPosition: toPosition(record.Closed), NormalPosition: toPosition(!device.NormallyOpen),
		Local: record.Local, Stuck: record.Stuck, DiskFailed: record.DiskFailed, IndicatorBad: record.IndicatorBad, Tagged: s.Committed.IsSwitchTagged(sw), Held: record.Held,
	}
	sampledAfter, datedFrom := s.dateLoggedPosition(now, sw)
	if s.isFresh(now, sampledAfter, datedFrom) && !mayBeBetweenPositions(record, link) ||
		planted.IsActive(planted.StaleRead) {
		described.Position = described.LastKnownPosition
	}
	if record.Pending != nil {
		described.CommandedPosition = toPosition(record.Pending.Close)
	}
	s.describeEquipment(now, sw, described)
	return described
}

// mayBeBetweenPositions reports that the position in record may have ended at the start of a travel. The contacts of a
// real device part or make at any time during one, and it shows the new position only at the end.
func mayBeBetweenPositions(record *statepb.Switch, link *telemetry.Link) bool {
	status := &link.Status
	return status.Equipment.Limitations&switchio.CompletesMoves != 0 && (status.Moving || status.Closed != record.Closed)
}

// isFresh reports that what a switch sensed after the local time sampledAfter was true within the last 5 s.
func (s *Supervisor) isFresh(now, sampledAfter, datedFrom time.Duration) bool {
	return now-sampledAfter < maxPositionAge-s.settings.SenseTime && sampledAfter >= s.ClockCheckedSince && s.Links.Clocks.IsChecked(datedFrom)
}

// dateLoggedPosition returns a time after which sw sensed its logged position, or state.Never, and its Link.DatedFrom.
func (s *Supervisor) dateLoggedPosition(now time.Duration, sw grid.SwitchIndex) (sampledAfter, datedFrom time.Duration) {
	record, link := s.Committed.Switch(sw), s.Links.Link(sw)
	switch status, before := &link.Status, link.BeforeMove; {
	case status.Closed != record.Closed:
		// The log lacks only the last move, as while a slow disk saves it.
		if before.MovedSequence <= record.Sequence && record.Sequence < link.MovedSequence && before.Epoch <= s.Committed.Version {
			return before.SampledAfter, before.DatedFrom
		}
	case link.MovedSequence > record.Sequence && now-link.MovedAt <= maxPositionAge:
		// A switch that has moved and moved back agrees with a lagging log by chance, under a version that predates both moves.
	case status.Epoch > s.Committed.Version || status.Epoch == record.Pending.GetEpoch() && status.Result == fieldlink.ResultDone:
		// If this replica has missed the first move, the command of the second shows it.
	default:
		return s.Links.DateSample(sw)
	}
	return state.Never, state.Never
}

// DescribePlan converts a logged plan for the API.
func DescribePlan(model *grid.Model, plan *statepb.Plan) *fenmarkv1.Plan {
	described := &fenmarkv1.Plan{
		Id: plan.Id, State: fenmarkv1.Plan_State(plan.State), Purpose: fenmarkv1.Plan_Purpose(plan.Purpose),
		Version: plan.Version, CreatedUnixMs: plan.CreatedWallMs,
	}
	for _, step := range plan.Steps {
		described.Steps = append(described.Steps, describeStep(model.Switches[step.Switch].ID, step))
	}
	for _, removed := range slices.Backward(plan.RemovedSteps) {
		described.Steps = slices.Insert(described.Steps, int(removed.Index), describeStep(removed.SwitchId, removed.Step))
	}
	return described
}

func describeStep(switchID string, step *statepb.Step) *fenmarkv1.Step {
	return &fenmarkv1.Step{
		Switch: switchID, Position: toPosition(step.Close), State: describeStepState(step),
		Epoch: step.Epoch, UnderLoad: step.UnderLoad, Failure: step.Failure,
	}
}

// describePlan is DescribePlan with the customers that an unfinished plan restores.
func (s *Supervisor) describePlan(advisor *advice.Advisor, plan *statepb.Plan) *fenmarkv1.Plan {
	described := DescribePlan(s.Committed.Model, plan)
	var restored []grid.SegmentIndex
	if plan.State < statepb.PlanState_PLAN_STATE_APPLIED {
		restored = advisor.ListRestored(plan)
	}
	described.Restores = advisor.CountCustomers(restored)
	return described
}

// ListTags returns the committed tags that have one of ids, or with no ids, all of them. The response lacks
// them until complete has run. That is most of the work, and it reads no mutable state, so any goroutine may do it later.
func (s *Supervisor) ListTags(now time.Duration, ids ...uint64) (response *fenmarkv1.ListTagsResponse, complete func()) {
	var tags []*statepb.Tag
	if len(ids) == 0 {
		tags = s.Committed.Tags()
	}
	for _, id := range ids {
		if tag := s.Committed.Tag(id); tag != nil {
			tags = append(tags, tag)
		}
	}
	model, advisor, supplies := s.Committed.Model, s.newAdvisor(now, s.Committed), map[grid.SegmentIndex]segmentSupply{}
	for _, tag := range tags {
		if tag.Bus == grid.None {
			continue
		}
		segment := model.Buses[tag.Bus].Segment
		if _, isKnown := supplies[segment]; !isKnown {
			isLive := advisor.IsLive(segment)
			supplies[segment] = segmentSupply{isLive, !isLive && s.isProvedDead(now, advisor, segment)}
		}
	}
	isLive := func(segment grid.SegmentIndex) bool { return supplies[segment].isLive }
	isProvedDead := func(segment grid.SegmentIndex) bool { return supplies[segment].isProvedDead }
	response = &fenmarkv1.ListTagsResponse{Version: s.Committed.Version}
	return response, func() {
		for _, tag := range tags {
			response.Tags = append(response.Tags, DescribeTag(model, tag, isLive, isProvedDead))
		}
	}
}

type segmentSupply struct{ isLive, isProvedDead bool }

// DescribeTag converts a logged tag for the API.
func DescribeTag(model *grid.Model, tag *statepb.Tag, isLive,
	isProvedDead func(grid.SegmentIndex) bool) *fenmarkv1.Tag {
	described := &fenmarkv1.Tag{Id: tag.Id, Holder: tag.Holder, Reason: tag.Reason, PlacedUnixMs: tag.PlacedWallMs, Confirmed: tag.Confirmed}
	if tag.Bus != grid.None {
		segment := model.Buses[tag.Bus].Segment
		described.Bus, described.Segment, described.Live = model.Buses[tag.Bus].ID, model.SegmentID(segment), isLive(segment)
		if !described.Live && !isProvedDead(segment) {
			described.Live, described.SupplyUnknown = true, true
		}
		if described.LiveLine = tag.LiveLine; tag.LiveLine {
			described.Live, described.SupplyUnknown = true, false
		}
		for _, fuse := range tag.OpenFuses {
			described.OpenFuses = append(described.OpenFuses, model.Switches[fuse].ID)
		}
		described.Feeder = GetFeederID(model, model.Segments[segment].Feeder)
	} else {
		described.Switch, described.Feeder = model.Switches[tag.Switch].ID, GetFeederID(model, model.Switches[tag.Switch].Feeder)
	}
	return described
}

// grantCount caches a scan of every switch, which takes about 35 ns for each.
type grantCount struct {
	controllers, heard, granted int32
	// The counts hold until expiresAt, or until the highest grant version is no longer maxGrantVersion.
	expiresAt       time.Duration
	maxGrantVersion uint64
}

// grantCountLifetimePerSwitch keeps those scans under 1% of the time, at any rate of requests.
const grantCountLifetimePerSwitch = 4 * time.Microsecond

// FillStatus sets the fields of status that describe the controllers and the policy.
func (s *Supervisor) FillStatus(now time.Duration, status *fenmarkv1.GetStatusResponse) {
	if switches := s.Committed.Model.Switches; now >= s.grants.expiresAt || s.grants.maxGrantVersion != s.Committed.GetMaxGrantVersion() {
		s.grants = grantCount{expiresAt: now + time.Duration(len(switches))*grantCountLifetimePerSwitch, maxGrantVersion: s.Committed.GetMaxGrantVersion()}
		s.config.Workers.RunRanges(len(switches), func(start, end int) {
			var count grantCount
			for sw := grid.SwitchIndex(start); int(sw) < end; sw++ {
				if link := s.Links.Link(sw); switches[sw].Remote {
					count.controllers++
					if link.IsHeard() && !s.isSilent(now, sw) {
						count.heard++
					} else if !link.IsHeard() || !s.isBrieflySilent(now, sw) {
						continue
					}
					if version := link.Status.GrantVersion; version == contact.GetGrantVersion(s.Committed, sw) && !s.Committed.IsIndexReused(version) &&
						link.Status.GrantConflict.InhibitVersion == 0 {
						count.granted++
					}
				}
			}
			atomic.AddInt32(&s.grants.controllers, count.controllers)
			atomic.AddInt32(&s.grants.heard, count.heard)
			atomic.AddInt32(&s.grants.granted, count.granted)
		})
	}
	status.ControllerCount, status.ControllersGranted = s.grants.controllers, s.grants.granted
	status.ControllersHeard = s.grants.heard
	status.Ready = s.Leader != nil && status.ControllersGranted == status.ControllerCount && s.Committed.Policy().KeyringDigest == s.config.Field.GetKeyringDigest()
	status.Mode, status.ClosingStopped = fenmarkv1.Mode(s.Committed.SystemMode()), s.Committed.Policy().ClosingStopped
}
