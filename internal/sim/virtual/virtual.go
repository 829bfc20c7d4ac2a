// Package virtual runs the production state machines of the replicas and the
// controllers against the plant, the radio and the scenario driver, in one
// goroutine and in virtual time. One seed gives one trace, byte for byte.
package virtual

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/dnp3cabinet"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/workers"
)

const (
	// readyTimeout bounds the virtual time before time 0.
	readyTimeout = 5 * time.Minute
	// crashWindow is how long a kill with a torn disk waits for a write to
	// interrupt. It is within the margin between fieldlink.GetStartTimeout and the command lifetime.
	crashWindow = 40 * time.Millisecond
	// maxBufferedDatagrams is the socket buffer of a paused node.
	maxBufferedDatagrams = 4096
)

// SweepGCPercent is the argument of debug.SetGCPercent for a process that runs many small simulations.
// Their live heap is a few megabytes, so the default spends much of the time in collections.
const SweepGCPercent = 1000

// Options select everything about a simulation that the input files do not.
type Options struct {
	Seed uint64
	// Pacing defaults to controller.DefaultPacing.
	Pacing controller.Pacing
	// Perturb draws from the seed what should not matter: batching, the delay
	// between replicas, the snapshot interval, and forged or replayed datagrams.
	Perturb bool
	// Workers is replica.Config.Workers.
	Workers workers.Pool
	// Thresholds is replica.Config.Thresholds.
	Thresholds term.Thresholds
	// BatchWindow, if not 0, is the least time between two flushes of a replica, as if it were busy.
	BatchWindow time.Duration
	// Log, if set, receives every node's debug log, stamped with virtual time.
	Log io.Writer
	// OmitDebugLog leaves out of Log the records below level Info.
	OmitDebugLog bool
	// LogDatagrams adds each delivered field datagram but heartbeats and their acknowledgements.
	LogDatagrams bool
	// ChecksWakes has the last leader plan its idle areas once the results have been collected.
	ChecksWakes bool
	// ChecksSuccessors changes nothing in Run. A fuzz case with it sets the LeaderMonitor that compares new leaders.
	ChecksSuccessors bool
	// Monitor may be nil.
	Monitor Monitor
	// LeaderMonitor may be nil.
	LeaderMonitor LeaderMonitor
	// ReadingMonitor may be nil.
	ReadingMonitor ReadingMonitor
	// ReplayMonitor may be nil.
	ReplayMonitor ReplayMonitor
	// Observers may be nil.
	Observers ObserverFactory
	// RecordsLog sets Result.Log. It excludes Observers.
	RecordsLog bool
}

// ObserverFactory gives each boot of replica 0 its observer.
type ObserverFactory interface {
	NewObserver() replica.Observer
}

// Monitor watches a simulation, and changes nothing in it.
type Monitor interface {
	// ObserveRecord follows each record of the plant.
	ObserveRecord(trace.Record)
	// ObserveLeader follows each step of the latest leader from time 0 on.
	ObserveLeader(now time.Duration, leader *term.Term)
}

// LeaderMonitor follows each step of the latest leader from time 0 on, and changes nothing in it.
type LeaderMonitor interface {
	ObserveStep(now time.Duration, leader *execute.Leader)
}

// ReadingMonitor follows each reading of the plant. The times of those before time 0 have no meaning. An event's own
// time is on its cabinet's clock.
type ReadingMonitor interface {
	ObserveReading(now time.Duration, index grid.SwitchIndex, reading switchio.Reading)
}

// ReplayMonitor follows each replay, under Perturb, of an earlier datagram from a controller to a replica.
type ReplayMonitor interface {
	ObserveReplay(now time.Duration, sender grid.SwitchIndex)
}

// Result is the outcome of a simulation.
type Result struct {
	Records []trace.Record
	// Counters sums every boot of every node. Names begin with "replica.",
	// "controller.", "radio." or "simulation.".
	Counters map[string]uint64
	Radio    radio.Counters
	// Outages holds the leader's account of each segment that is dead at the end, by id.
	Outages map[string]Outage
	// LostWrite, unless it is empty, describes an acknowledged write that a later leader lacked. It needs a run of under 10,000 writes.
	LostWrite string
	// Residue is nil if the run has failed, or ends with no leader.
	Residue *Residue
	// MissedWake is set, under Options.ChecksWakes, if planning an idle area at the end changes the log.
	MissedWake error
	// Log is set under Options.RecordsLog.
	Log CommittedLog
}

// Outage is the stated reason for which a segment is dead.
type Outage struct {
	Cause, Detail string
	// NextAction is nil if the leader names none.
	NextAction *fenmarkv1.NextAction
}

// simulation holds every node. Its times count from the first boot, not from time 0.
type simulation struct {
	// modelEdits holds the model_edit events in force. It is nil until the first.
	modelEdits []*scenario.Event
	// removedSwitches holds, for each model request in order, the ids of the plant's switches that its model lacks.
	removedSwitches [][]string

	Options
	model    *grid.Model
	scenario *scenario.Scenario
	tuning   tuning
	keys     *fieldlink.Keyring
	random   *rand.Rand
	// queryRandom and queryTasks serve only the QueryServers.
	queryRandom *rand.Rand
	queryTasks  schedule.Queue[func()]
	logger      *slog.Logger

	now      time.Duration
	timeZero time.Duration
	err      error

	// forecastDeadline becomes time 0 if isForecastAcknowledged holds by then.
	forecastDeadline       time.Duration
	isForecastAcknowledged bool

	controllerTimers schedule.Queue[grid.SwitchIndex]
	tasks            schedule.Queue[func()]
	controllers      []controllerNode // by switch index
	replicas         []*replicaNode
	leaderTerm       uint64
	leader           int
	plant            *plant.Plant
	cabinets         *dnp3cabinet.Cabinets // nil unless the devices are DNP3
	devices          dnp3cabinet.Plant     // cabinets, or else plant
	isPlantDirty     bool
	radio            *radio.Radio
	driver           *driver.Driver // nil before time 0
	isDriverDirty    bool
	injector         *injector // nil unless hostile datagrams are drawn

	records  []trace.Record
	outages  map[string]Outage
	counters map[string]uint64
	ledger   writeLedger
	// committed holds the entries by their index, less 1.
	committed []CommittedEntry
	// initialStateBytes is the size of a snapshot at time 0.
	initialStateBytes int
	residue           *Residue
	missedWake        error
}

// Run plays a validated scenario. An error means that the run itself failed: a
// node failed or panicked, the cluster never became ready, or ctx ended. The
// result then holds the records so far.
func Run(ctx context.Context, model *grid.Model, played *scenario.Scenario, options Options) (result *Result, err error) {
	s := &simulation{
		Options:     options,
		model:       model,
		scenario:    played,
		random:      rand.New(rand.NewPCG(options.Seed, 0x7669_7274)),
		queryRandom: rand.New(rand.NewPCG(options.Seed, 0x7175_6572)),
		plant:       plant.New(model, played, options.Seed),
		radio:       radio.New(radio.NewConfig(model, played, options.Seed)),
		counters:    map[string]uint64{},
		ledger:      writeLedger{keys: map[uint64]string{}},
	}
	defer func() {
		if cause := recover(); cause != nil {
			s.fail(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
		result, err = &Result{Records: trace.Merge(s.records), Counters: s.counters, Radio: s.radio.GetCounters(), Outages: s.outages, LostWrite: s.ledger.loss}, s.err
		result.Residue, result.MissedWake = s.residue, s.missedWake
		result.Log = s.collectLog()
	}()
	s.logger = s.createLogger()
	s.keys = fieldlink.NewKeyring(fmt.Appendf(nil, "simulated master secret %016x", options.Seed))
	s.drawTuning()
	s.createReplicas()
	s.createDevices()
	s.createControllers()
	s.pollReadiness()
	for step := 0; s.err == nil && (s.driver == nil || !s.driver.IsDone()); step++ {
		if step%4096 == 0 && ctx.Err() != nil {
			s.fail(ctx.Err())
		}
		s.runStep()
	}
	s.residue = s.measureResidue()
	s.collectOutages()
	s.collectCounters()
	s.checkWakes()
	s.counters["simulation.acknowledged_writes"] = uint64(len(s.ledger.writes))
	return
}

// runStep advances to the next deadline and runs all that is due.
func (s *simulation) runStep() {
	radioAt, plantAt, driverAt := s.radio.NextDeadline(), s.getPlantDeadline(), schedule.Never
	if s.driver != nil {
		driverAt = s.timeZero + s.driver.NextDeadline()
	}
	next := min(radioAt, plantAt, driverAt, s.tasks.NextDeadline(), s.controllerTimers.NextDeadline())
	next = min(next, s.queryTasks.NextDeadline())
	for _, node := range s.replicas {
		next = min(next, node.flushAt)
	}
	if !s.isPlantDirty && !s.isDriverDirty {
		s.now = max(s.now, next)
	}

	if s.isPlantDirty || plantAt <= s.now {
		s.flushPlant()
	}
	if s.isDriverDirty || driverAt <= s.now {
		s.flushDriver()
	}
	if radioAt <= s.now {
		datagrams := s.radio.Flush(s.now)
		s.recordSlowReports()
		s.prefetchDeliveries()
		for _, datagram := range datagrams {
			s.logDatagram(datagram.Data)
			s.deliverDatagram(datagram)
			if s.injector != nil {
				s.injector.observeDatagram(datagram)
			}
		}
	}
	if run, isDue := s.tasks.PopDue(s.now); isDue {
		run()
	}
	if index, isDue := s.controllerTimers.PopDue(s.now); isDue {
		s.prefetchTimers()
		s.fireControllerTimer(index)
	}
	for _, node := range s.replicas {
		if node.flushAt <= s.now {
			s.flushReplica(node)
		}
	}
	if run, isDue := s.queryTasks.PopDue(s.now); isDue {
		run()
	}
}

func (s *simulation) deliverDatagram(datagram fieldlink.Datagram) {
	if index := datagram.To.Index(); !datagram.To.IsReplica() {
		s.deliverToController(grid.SwitchIndex(index), datagram.Data)
	} else if index < len(s.replicas) {
		s.deliverToReplica(s.replicas[index], datagram.Data)
	}
}

func (s *simulation) flushPlant() {
	s.isPlantDirty = false
	output := s.flushDevices()
	for _, change := range output.Readings {
		s.deliverReading(change.Switch, change.Reading)
		if s.ReadingMonitor != nil && change.Reading != switchio.ResetReading {
			change.Reading.Event.Time = s.controllers[change.Switch].clock.convertToLocal(change.Reading.Event.Time)
			s.ReadingMonitor.ObserveReading(s.now-s.timeZero, change.Switch, change.Reading)
		}
	}
	for _, change := range output.Readings {
		s.flushController(change.Switch)
	}
	for _, record := range output.Records {
		s.writeRecord(record)
		if s.Monitor != nil {
			s.Monitor.ObserveRecord(record)
		}
		if s.driver != nil {
			s.driver.ObserveRecord(s.now-s.timeZero, record)
			s.isDriverDirty = true
		}
	}
}

func (s *simulation) writeRecord(record trace.Record) {
	s.records = append(s.records, record)
	if s.Log != nil && record.Type != trace.TypeQuery {
		s.logger.Info("trace " + string(record.AppendJSON(nil)))
	}
}

// recordSlowReports follows a flush of the radio.
func (s *simulation) recordSlowReports() {
	for _, slow := range s.radio.ListSlowReports(s.now, s.timeZero) {
		if s.driver != nil && !s.driver.IsDone() {
			s.writeRecord(slow.MakeRecord(s.model))
		}
	}
}

// fail ends the run with its first error.
func (s *simulation) fail(err error) {
	if s.err == nil {
		s.err = fmt.Errorf("at %s: %w", s.formatTime(), err)
	}
}

func (s *simulation) addCounters(prefix string, values map[string]uint64) {
	for name, value := range values {
		s.counters[prefix+name] += value
	}
}

func (s *simulation) collectCounters() {
	for _, node := range s.replicas {
		s.stopReplica(node)
	}
	for index := range s.controllers {
		s.stopController(grid.SwitchIndex(index))
	}
	counts := s.radio.GetCounters()
	s.addCounters("radio.", map[string]uint64{
		"sent": uint64(counts.Sent), "lost": uint64(counts.Lost), "dropped_in_outage": uint64(counts.Outage),
		"collector_bytes_up": uint64(counts.CollectorBytes[radio.Up]), "collector_bytes_down": uint64(counts.CollectorBytes[radio.Down]),
		"controller_overflow": uint64(counts.ControllerOverflow), "collector_overflow": uint64(counts.CollectorOverflow),
	})
}

// drawDelay returns a uniform duration from 0 to limit.
func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}
