package virtual

import (
	"fmt"
	"math"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/radio"
)

const (
	readinessPollInterval = 100 * time.Millisecond
	// readinessRequestID is outside the range of the driver's request ids.
	readinessRequestID = math.MaxUint64
	forecastRequestID  = readinessRequestID - 1
	// forecastLeadTime is how long before time 0 a forecast with several steps is sent.
	forecastLeadTime = 2 * time.Second
)

var administrator = replica.Caller{Name: "admin", Role: fenmarkv1.Role_ROLE_ADMINISTRATOR}

// pollReadiness asks the leader for its status until time 0.
func (s *simulation) pollReadiness() {
	if s.driver != nil {
		return
	}
	if s.now > readyTimeout {
		s.fail(fmt.Errorf("the cluster was not ready after %v", readyTimeout))
		return
	}
	s.sendRequest(driver.Request{ID: readinessRequestID, Replica: s.leader, Message: &fenmarkv1.GetStatusRequest{}})
	s.tasks.Push(s.now+readinessPollInterval, s.pollReadiness)
}

// prepareScenario follows each ready status. The peak_scale setting can stand in only for a profile of one step, and a failure
// at time 0 can delay the driver's write. So a longer profile is sent in advance, again if it is not acknowledged by time 0.
func (s *simulation) prepareScenario() {
	if len(s.scenario.Load.Profile) < 2 {
		s.startScenario()
		return
	}
	if s.now <= s.forecastDeadline {
		return
	}
	s.forecastDeadline, s.isForecastAcknowledged = s.now+forecastLeadTime, false
	options := &fenmarkv1.WriteOptions{IdempotencyKey: fmt.Sprintf("first-forecast-%d", s.now), Reason: "scenario forecast"}
	s.sendRequest(driver.Request{ID: forecastRequestID, Replica: s.leader, Message: driver.BuildForecast(s.scenario, -forecastLeadTime, options, 1)})
	s.tasks.Push(s.forecastDeadline, func() {
		if s.isForecastAcknowledged {
			s.startScenario()
		}
	})
}

func (s *simulation) startScenario() {
	s.logger.Info("time 0")
	s.timeZero = s.now
	s.plant.SetTimeZero(s.now)
	s.radio.ResetReportCount()
	if initial := s.getCommittedState(); initial != nil {
		s.initialStateBytes = initial.Snapshot().SizeVT()
	}
	for _, node := range s.replicas {
		node.oldStore = node.disk.Clone()
	}
	for index := range s.controllers {
		disk := &s.controllers[index].disk
		disk.oldRecord = disk.record
	}
	s.driver = driver.New(driver.Config{Model: s.model, Scenario: s.scenario, Seed: s.Seed})
	s.driver.ObserveLeader(s.leader)
	s.scheduleReorders()
	s.isDriverDirty, s.isPlantDirty = true, true
}

func (s *simulation) observeLeader(index int, term uint64) {
	s.leader, s.leaderTerm = index, term
	if s.driver != nil {
		s.counters["simulation.leader_changes"]++
		s.driver.ObserveLeader(index)
	}
}

func (s *simulation) flushDriver() {
	s.isDriverDirty = false
	output := s.driver.Flush(s.now - s.timeZero)
	if s.driver.IsDone() {
		s.writeRecord(trace.Record{T: s.now - s.timeZero, Type: trace.TypeReports, Count: s.radio.ReportCount()})
	}
	for _, record := range output.Records {
		s.writeRecord(record)
	}
	for _, action := range output.Actions {
		s.applyAction(action)
	}
	for _, request := range output.Requests {
		s.sendRequest(request)
	}
}

// applyAction gives an action to every part. Each ignores the types that do not concern it.
func (s *simulation) applyAction(action driver.Action) {
	if action.Event.Type == scenario.ReplicaFieldDown {
		s.applyFieldFailure(action)
	}
	if action.Event.Type == scenario.ModelEdit {
		s.applyModelEdit(action)
	}
	if action.End {
		s.plant.EndEvent(s.now, action.Event)
		s.radio.EndEvent(s.model, action.Event)
	} else {
		s.plant.BeginEvent(s.now, action.Event)
		s.radio.BeginEvent(s.model, action.Event)
	}
	s.isPlantDirty = true
	s.applyControllerAction(action)
	s.applyReplicaAction(action)
}

func (s *simulation) applyFieldFailure(action driver.Action) {
	if failure := radio.NewReplicaFailure(action.Event, action.Replicas); action.End {
		s.radio.EndFailure(failure)
	} else {
		s.radio.BeginFailure(failure)
	}
}

func (s *simulation) sendRequest(request driver.Request) {
	s.ledger.observeRequest(request)
	s.tasks.Push(s.now+s.tuning.apiDelay, func() {
		node := s.replicas[request.Replica]
		if node.core == nil {
			s.sendResponse(replica.Response{ID: request.ID}) // a connection error
			return
		}
		s.offerQuery(node, request)
		s.deliverStreamInput(node, func(now time.Duration) {
			node.core.HandleRequest(now, request.ID, administrator, s.extendRepairReport(request.Message, node.core.Model()))
		})
	})
}

func (s *simulation) sendResponse(response replica.Response) {
	s.omitAddedSwitches(response.Message)
	s.ledger.observeResponse(response)
	s.tasks.Push(s.now+s.tuning.apiDelay, func() {
		if response.ID == forecastRequestID {
			written, _ := response.Message.(*fenmarkv1.WriteResponse)
			s.isForecastAcknowledged = written.GetVersion() != 0
		} else if index := reorderRequestID - response.ID; index < uint64(len(s.removedSwitches)) {
			changed, _ := response.Message.(*fenmarkv1.ChangeModelResponse)
			s.driver.ObserveModelChange(changed.GetVersion(), s.removedSwitches[index])
		} else if response.ID != readinessRequestID {
			s.driver.HandleResponse(s.now-s.timeZero, response.ID, response.Message, response.Refusal)
			s.isDriverDirty = true
		} else if status, _ := response.Message.(*fenmarkv1.GetStatusResponse); status.GetReady() && s.driver == nil {
			s.prepareScenario()
		}
	})
}

// collectOutages asks the last leader, after the end of the trace, why segments are dead.
func (s *simulation) collectOutages() {
	node := s.replicas[s.leader]
	if s.err != nil || node.core == nil || node.isPaused {
		return
	}
	response, _ := node.core.ServeRead(node.clock.convertToLocal(s.now), &fenmarkv1.ListOutagesRequest{})
	listed, _ := response.(*fenmarkv1.ListOutagesResponse)
	s.outages = map[string]Outage{}
	for _, segment := range listed.GetSegments() {
		// A model change may have given the segment another first bus.
		id := s.model.SegmentID(s.model.GetSegmentOfBus(segment.Id))
		s.outages[id] = Outage{segment.Cause, segment.Detail, segment.NextAction}
	}
}
