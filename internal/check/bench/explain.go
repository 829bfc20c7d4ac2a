package bench

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// Cause classifies a sample by what the trace shows around it.
type Cause string

// The causes, in order of precedence.
const (
	CauseHiddenFault      Cause = "hidden fault"
	CauseBlocked          Cause = "after a blocked spell"
	CauseFailover         Cause = "failover"
	CauseSilentController Cause = "silent controller"
	CauseRefusedClose     Cause = "refused close"
	CauseExtraCloses      Cause = "extra closes in series"
	CauseOther            Cause = "other"
)

var causes = []Cause{CauseHiddenFault, CauseBlocked, CauseFailover, CauseSilentController, CauseRefusedClose, CauseExtraCloses, CauseOther}

// recoveryS is how long a failure's effect is taken to last after a leader's loss or a link's return.
const recoveryS = 1.0

// Breakdown splits a restoration time, in seconds. The parts after TripS sum to RestoreS.
type Breakdown struct {
	RestoreS float64 `json:"restore_s"`
	// TripS precedes the loss of supply, so it is not part of RestoreS.
	TripS float64 `json:"trip_s"`
	// RadioS is the remainder: reports, retries and timeouts before the restoring close was decided.
	RadioS     float64 `json:"radio_s"`
	QueueS     float64 `json:"queue_s"`
	PlanS      float64 `json:"plan_s"`
	CommitS    float64 `json:"commit_s"`
	DownlinkS  float64 `json:"downlink_s"`
	MechanismS float64 `json:"mechanism_s"`
}

func (b *Breakdown) listParts() []*float64 {
	return []*float64{&b.RestoreS, &b.TripS, &b.RadioS, &b.QueueS, &b.PlanS, &b.CommitS, &b.DownlinkS, &b.MechanismS}
}

// Sample is one sample of restore_s with its explanation.
type Sample struct {
	audit.OutageSample
	Seed  uint64    `json:"seed"`
	Floor Floor     `json:"floor"`
	Parts Breakdown `json:"parts"`
	Cause Cause     `json:"cause"`
}

// interval is in seconds from time 0.
type interval struct{ start, end float64 }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// operation is the run of a switch's mechanism.
type operation struct {
	interval
	isFailedTest bool
}

type closeKey struct {
	switchID string
	commandT float64
}

// explainer indexes a trace by the feeders that its records concern.
type explainer struct {
	model       *grid.Model
	log         *CommandLog
	operations  map[grid.FeederIndex][]operation // ascending by end
	silences    map[grid.FeederIndex][]interval
	refusals    map[grid.FeederIndex][]interval
	leaderLossT []float64
	closeEpochs map[closeKey]uint64
}

func newExplainer(model *grid.Model, played *scenario.Scenario, records []trace.Record, log *CommandLog) *explainer {
	e := &explainer{
		model: model, log: log, closeEpochs: map[closeKey]uint64{},
		operations: map[grid.FeederIndex][]operation{}, silences: map[grid.FeederIndex][]interval{}, refusals: map[grid.FeederIndex][]interval{},
	}
	for i := range records {
		switch record := &records[i]; {
		case record.Type == trace.TypeFailureStart:
			e.addFailure(&played.Events[record.Event], record.T.Seconds())
		case record.Type == trace.TypeLineTestFailed:
			e.addOperation(record, record.CommandT)
		case record.Type == trace.TypeCloseRefused:
			for _, feeder := range e.listFeeders(model.SwitchByID[record.Switch]) {
				e.refusals[feeder] = append(e.refusals[feeder], interval{record.T.Seconds(), record.T.Seconds()})
			}
		case record.Type != trace.TypeSwitch || record.Cause != trace.CauseGrant && record.Cause != trace.CauseCommand:
		case record.Position == trace.Open:
			e.addOperation(record, record.T-model.Switches[model.SwitchByID[record.Switch]].GetOpenTime(scenario.Milliseconds(played.Switching.OpenMS)))
		default:
			e.addOperation(record, record.CommandT)
			e.closeEpochs[closeKey{record.Switch, record.CommandT.Seconds()}] = record.Epoch
		}
	}
	return e
}

func (e *explainer) listFeeders(sw grid.SwitchIndex) []grid.FeederIndex {
	segments := e.model.Switches[sw].Segments
	return slices.Compact([]grid.FeederIndex{e.model.Segments[segments[grid.From]].Feeder, e.model.Segments[segments[grid.To]].Feeder})
}

func (e *explainer) addOperation(record *trace.Record, start time.Duration) {
	for _, feeder := range e.listFeeders(e.model.SwitchByID[record.Switch]) {
		e.operations[feeder] = append(e.operations[feeder], operation{interval{start.Seconds(), record.T.Seconds()}, record.Type == trace.TypeLineTestFailed})
	}
}

func (e *explainer) addFailure(event *scenario.Event, t float64) {
	switch event.Type {
	case scenario.ReplicaKill, scenario.ReplicaPause, scenario.ReplicaPartition, scenario.ReplicaFieldDown:
		if isLeaderFailure(event) {
			e.leaderLossT = append(e.leaderLossT, t)
		} else if len(event.Replicas) > 1 && event.ForS > 0 {
			e.leaderLossT = append(e.leaderLossT, t+event.ForS) // After a power cut, the time counts from the restart.
		}
	case scenario.RadioDown, scenario.UplinkDown, scenario.RadioDelay, scenario.ControllerKill, scenario.ControllerPause:
		silence := interval{t, math.Inf(1)}
		if event.ForS > 0 {
			silence.end = t + event.ForS + event.DelayS + recoveryS
		}
		for _, sw := range event.ResolveSwitches(e.model) {
			for _, feeder := range e.listFeeders(sw) {
				e.silences[feeder] = append(e.silences[feeder], silence)
			}
		}
	}
}

func isLeaderFailure(event *scenario.Event) bool {
	return slices.Contains(event.Replicas, scenario.Leader) || slices.Contains(event.Replicas, scenario.LeaderSite)
}

func (e *explainer) getFeeder(busID string) grid.FeederIndex {
	return e.model.Segments[e.model.GetSegmentOfBus(busID)].Feeder
}

// explainSample returns sample with its Parts and its Cause.
func (e *explainer) explainSample(sample Sample) Sample {
	feeder := e.getFeeder(sample.Segment)
	sample.Parts, sample.Cause = e.splitTime(&sample.OutageSample, feeder), e.classifySample(&sample, feeder)
	return sample
}

// splitTime walks back from the restoring close until it has accounted for restore_s.
func (e *explainer) splitTime(outage *audit.OutageSample, feeder grid.FeederIndex) Breakdown {
	parts := Breakdown{RestoreS: outage.RestoreS, TripS: max(outage.LossT-outage.FaultT, 0)}
	start, cursor := outage.EndT-outage.RestoreS, outage.EndT
	consumeUntil := func(part *float64, t float64) {
		t = min(cursor, max(t, start))
		*part, cursor = *part+cursor-t, t
	}
	if outage.Switch != "" {
		consumeUntil(&parts.MechanismS, outage.CommandT)
		timing := e.log.commands[commandKey{outage.Switch, e.closeEpochs[closeKey{outage.Switch, outage.CommandT}]}]
		if timing.isSent && timing.isReleased {
			consumeUntil(&parts.DownlinkS, timing.sentT)
			consumeUntil(&parts.CommitS, timing.releasedT)
			consumeUntil(&parts.PlanS, cursor-timing.planS)
			consumeUntil(&parts.QueueS, cursor-timing.queueS)
		}
	}
	for _, earlier := range slices.Backward(e.operations[feeder]) {
		if earlier.end <= cursor { // An operation that overlaps a later one added no time.
			consumeUntil(&parts.RadioS, earlier.end)
			consumeUntil(&parts.MechanismS, earlier.start)
		}
	}
	consumeUntil(&parts.RadioS, start)
	return parts
}

func (e *explainer) classifySample(outage *Sample, feeder grid.FeederIndex) Cause {
	wait := interval{outage.LossT, outage.EndT}
	switch {
	case slices.ContainsFunc(e.operations[feeder], func(o operation) bool { return o.isFailedTest && o.overlaps(wait) }):
		return CauseHiddenFault
	case outage.BlockedS > 0:
		return CauseBlocked
	case slices.ContainsFunc(e.leaderLossT, func(t float64) bool { return wait.overlaps(interval{t, t + recoveryS}) }):
		return CauseFailover
	case slices.ContainsFunc(e.silences[feeder], wait.overlaps):
		return CauseSilentController
	case slices.ContainsFunc(e.refusals[feeder], wait.overlaps):
		return CauseRefusedClose
	case outage.Floor.CloseCount > outage.Floor.LeastCloseCount:
		return CauseExtraCloses
	}
	return CauseOther
}

// measureFirstClose returns the longest time from a leader's loss to the start of
// the first close that was first sent after it, or false if there was none.
func (e *explainer) measureFirstClose() (longestS float64, found bool) {
	for _, lossT := range e.leaderLossT {
		firstT := math.Inf(1)
		for key, epoch := range e.closeEpochs {
			if timing := e.log.commands[commandKey{key.switchID, epoch}]; timing.isSent && timing.sentT > lossT {
				firstT = min(firstT, key.commandT)
			}
		}
		if !math.IsInf(firstT, 1) {
			longestS, found = max(longestS, firstT-lossT), true
		}
	}
	return longestS, found
}
