package soak

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const (
	// maxPause bounds the time between an operator's actions.
	maxPause = 150 * time.Millisecond
	// feedersPerTag limits the tags of all operators, so that most of the storm is still restored.
	feedersPerTag = 8
	// maxRepeatAge keeps repeated writes among the 10,000 most recent, whose keys the supervisor remembers.
	maxRepeatAge = 2 * time.Minute
	// finishDuration is the part of the tail in which the operators release their tags and list the rest.
	finishDuration = 15 * time.Second
	// lastTagDelay is the time from the end of the storm to each operator's last tag, by which every failure has ended.
	lastTagDelay = (startDelayS + 1) * time.Second
)

// administratorName is the one operator who may override another's tag.
const administratorName = "shift-lead"

func getOperatorName(index int) string {
	if index == 0 {
		return administratorName
	}
	return fmt.Sprintf("operator-%d", index)
}

// operator is one sequential API client.
type operator struct {
	seeded.Random
	*connection
	model        *grid.Model
	faults       []scenario.Event // ascending by time
	stormEnd     time.Duration
	maxTagCount  int
	keyCount     int
	hasReclosing bool
	groupTasks   []groupTask
	// listed is the latest answer to ListTags, and releaseAt the time to release each own tag in it.
	listed    []ListedTag
	releaseAt map[string]time.Duration
	// answered holds the recent accepted writes, oldest first.
	answered []*Call
	// lastTag is never released, so that the auditor's limit on confirmation applies to it.
	lastTag string
	// changes holds the settings and the steps of procedures that remain to be written, ascending by time.
	changes []scheduledWrite
	// plansVersion is the highest version of an answer to ListPlans, and deferredPlans those to approve at the next review.
	plansVersion  uint64
	deferredPlans []ProposedPlan
}

func newOperator(index, operatorCount int, workload launch.Workload, c *connection) *operator {
	o := &operator{
		Random: seeded.NewRandom(workload.Seed, uint64(index)+1), connection: c, model: workload.Model, stormEnd: getStormEnd(workload.Scenario),
		maxTagCount: 1 + len(workload.Model.Feeders)/feedersPerTag/operatorCount, releaseAt: map[string]time.Duration{}, faults: listFaults(workload.Scenario),
	}
	o.hasReclosing = slices.ContainsFunc(o.model.Switches, func(device grid.Switch) bool { return device.HasReclosing() })
	o.groupTasks = listGroupTasks(workload.Scenario)
	o.drawChanges(operatorCount)
	for number, events := range drawProcedures(o.model, workload.Seed, o.stormEnd) {
		if number%operatorCount == index {
			o.scheduleProcedure(events)
		}
	}
	slices.SortStableFunc(o.changes, func(a, b scheduledWrite) int { return cmp.Compare(a.at, b.at) })
	return o
}

func (o *operator) run(ctx context.Context) {
	for ctx.Err() == nil && o.getTime() < o.stormEnd+finishDuration {
		time.Sleep(time.Duration(o.Int64N(int64(maxPause))))
		if o.DrawBool(0.2) { // A deposed leader must get requests too.
			o.target = o.IntN(o.api.ReplicaCount())
		}
		o.writeDueChanges(ctx)
		if o.lastTag == "" && o.getTime() > o.stormEnd+lastTagDelay {
			o.placeLastTag(ctx)
		}
		if o.DrawBool(0.5) || o.getTime() > o.stormEnd {
			o.listTags(ctx)
			o.releaseDueTags(ctx)
			continue
		}
		seeded.DrawElement(o.Random, o.placeTag, o.placeTag, o.placeTag, o.placeTag, o.releaseForeignTag, o.repeatWrite,
			o.reuseKey, o.closeOntoTag, o.setSharedMode, o.readSettings, o.reviewPlans)(ctx)
	}
}

func (o *operator) createKey() string {
	o.keyCount++
	return fmt.Sprintf("%s/%d", o.caller, o.keyCount)
}

// write sends request. Some first attempts get a timeout near the commit
// latency. A write with an unknown outcome is retried, cancelled or, if it is on a tag, abandoned.
func (o *operator) write(ctx context.Context, request Request) {
	timeout := attemptTimeout
	if o.DrawBool(0.2) {
		timeout = scenario.Milliseconds(o.DrawLogUniform(0.2, 5))
	}
	call := o.callOnce(ctx, request, timeout)
	if isAbandoned := call.Outcome == Unknown && request.Tag != "" && o.DrawBool(0.3); !call.isAnswered() && !isAbandoned {
		request.IsCancellation = call.Outcome == Unknown && !request.DryRun && request.Setting.Value != valueAutomatic && request.Method != MarkSwitch && o.DrawBool(0.3)
		call = o.callUntilAnswered(ctx, request)
	}
	if call.Outcome == Accepted && !request.DryRun {
		o.answered = append(o.answered, call)
	}
}

// listTags also finds own tags whose placement had an unknown outcome.
func (o *operator) listTags(ctx context.Context) {
	call := o.callUntilAnswered(ctx, Request{Method: ListTags})
	if call.Outcome != Accepted {
		return
	}
	previous := o.releaseAt
	o.listed, o.releaseAt = call.Tags, map[string]time.Duration{}
	for _, tag := range o.listed {
		if tag.Holder != o.caller || tag.Tag == o.lastTag {
			continue
		}
		if o.releaseAt[tag.Tag] = previous[tag.Tag]; previous[tag.Tag] == 0 {
			o.releaseAt[tag.Tag] = call.Returned + scenario.Seconds(o.DrawLogUniform(0.05, 60))
		}
	}
}

func (o *operator) releaseDueTags(ctx context.Context) {
	for _, tag := range o.listed {
		// The last release waits until the last failure is over, so that the tag must survive it.
		if due, isOwn := o.releaseAt[tag.Tag]; isOwn && o.getTime() > min(due, o.stormEnd+finishDuration/2) {
			o.write(ctx, Request{Method: ReleaseTag, Key: o.createKey(), Tag: tag.Tag, TagID: tag.ID})
		}
	}
}

func (o *operator) placeTag(ctx context.Context) {
	if len(o.releaseAt) >= o.maxTagCount {
		return
	}
	key, segment := o.createKey(), &o.model.Segments[o.drawSegment()]
	request := Request{Method: PlaceTag, Key: key, Tag: key, DryRun: o.DrawBool(0.05)}
	if o.DrawBool(0.15) {
		request.Switch = o.model.Switches[seeded.DrawElement(o.Random, segment.Switches...)].ID
	} else {
		request.Bus = o.model.Buses[seeded.DrawElement(o.Random, segment.Buses...)].ID
		request.IsLiveLine = o.hasReclosing && o.DrawBool(liveLineTagShare)
	}
	o.write(ctx, request)
	o.listTags(ctx)
}

func (o *operator) placeLastTag(ctx context.Context) {
	o.lastTag = o.createKey()
	bus := seeded.DrawElement(o.Random, o.model.Segments[o.drawSegment()].Buses...)
	o.callUntilAnswered(ctx, Request{Method: PlaceTag, Key: o.lastTag, Tag: o.lastTag, Bus: o.model.Buses[bus].ID})
}

// drawSegment picks a segment on the feeder of the latest fault or of one of
// the next, so that tags compete with restoration.
func (o *operator) drawSegment() grid.SegmentIndex {
	nowS := o.getTime().Seconds()
	nextIndex := slices.IndexFunc(o.faults, func(e scenario.Event) bool { return e.AtS > nowS })
	if nextIndex < 0 {
		nextIndex = len(o.faults)
	}
	fault := o.faults[min(max(nextIndex+seeded.DrawElement(o.Random, -1, -1, 0, 0, 1), 0), len(o.faults)-1)]
	feeder := o.model.Segments[o.model.GetSegmentOfBus(fault.Bus)].Feeder
	return seeded.DrawElement(o.Random, slices.DeleteFunc(slices.Clone(o.model.Feeders[feeder].Segments),
		func(segment grid.SegmentIndex) bool { return isBehindFuse(o.model, segment) })...)
}

// releaseForeignTag must be refused, unless the administrator overrides.
func (o *operator) releaseForeignTag(ctx context.Context) {
	if len(o.listed) == 0 {
		return
	}
	if tag := seeded.DrawElement(o.Random, o.listed...); tag.Holder != o.caller {
		o.write(ctx, Request{Method: ReleaseTag, Key: o.createKey(), Tag: tag.Tag, TagID: tag.ID, Override: o.DrawBool(0.2)})
	}
}

// drawAcceptedWrite returns a write whose key the supervisor must remember, or nil if there is none.
func (o *operator) drawAcceptedWrite() *Call {
	o.answered = slices.DeleteFunc(o.answered, func(c *Call) bool { return o.getTime()-c.Returned > maxRepeatAge })
	if len(o.answered) == 0 {
		return nil
	}
	return seeded.DrawElement(o.Random, o.answered...)
}

// repeatWrite sends an accepted write again, which must return the first response and change nothing.
func (o *operator) repeatWrite(ctx context.Context) {
	if call := o.drawAcceptedWrite(); call != nil {
		o.callUntilAnswered(ctx, call.Request)
	}
}

// reuseKey sends another request with the key of an accepted write, which must be refused.
func (o *operator) reuseKey(ctx context.Context) {
	if call := o.drawAcceptedWrite(); call != nil && call.Method != SetMode {
		o.callUntilAnswered(ctx, Request{Method: SetMode, Key: call.Key, Setting: Setting{Value: valueAutomatic}, ReusesKey: true})
	}
}

// closeOntoTag asks for the close of a switch that is tagged or borders a tagged segment.
func (o *operator) closeOntoTag(ctx context.Context) {
	if len(o.listed) == 0 {
		return
	}
	tag := seeded.DrawElement(o.Random, o.listed...)
	request := Request{Method: OperateSwitch, Key: o.createKey(), Switch: tag.Switch}
	if tag.Bus != "" {
		segment := &o.model.Segments[o.model.GetSegmentOfBus(tag.Bus)]
		request.Switch = o.model.Switches[seeded.DrawElement(o.Random, segment.Switches...)].ID
	}
	o.write(ctx, request)
}
