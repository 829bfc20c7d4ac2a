// Package driver plays a scenario against a running system. It schedules the
// events, and is the ordinary API client whose observations go into the trace.
//
// A Driver is a pure state machine, shared by runs in real and in virtual time.
// Every now is the time since time 0.
package driver

import (
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/schedule"
)

// Never is the deadline of a driver that has nothing left to do.
const Never = schedule.Never

// Config is the input of New.
type Config struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	Seed     uint64
	// Passive makes the driver emit actions only, for every host of a run but
	// the one with the API client. It learns which replicas "leader" and
	// "follower" were from that host's failure_start records, through ObserveRecord.
	Passive bool
	// KeepsForecast leaves the forecast in force, instead of setting the scenario's.
	KeepsForecast bool
}

// Output is the work that Flush hands to the runtime.
type Output struct {
	Actions  []Action
	Requests []Request
	Records  []trace.Record
}

// Driver plays one scenario. It is not safe for concurrent use.
type Driver struct {
	Config
	now    time.Duration
	random *rand.Rand
	timers schedule.Queue[func()]
	output Output
	done   bool

	timeline timeline
	failures failures
	client   client
	queries  queries
	plans    plans
	repairs  repairs
	fuses    fuses
	tags     map[int][]*tag // by event index
	orders   map[int]*order // by event index
}

// New returns a driver at time 0.
func New(config Config) *Driver {
	d := &Driver{
		Config:   config,
		random:   rand.New(rand.NewPCG(config.Seed, 0x64726976)),
		failures: failures{holds: map[holdKey]hold{}},
		client:   client{calls: map[uint64]func(result){}},
		plans:    plans{byID: map[uint64]*seenPlan{}},
		repairs:  repairs{faulted: map[grid.BusIndex]bool{}, positions: map[grid.SwitchIndex]trace.Position{}},
		fuses: fuses{
			blown: map[grid.SwitchIndex]bool{}, unreported: map[grid.SwitchIndex]bool{},
			tagCounts: map[grid.SegmentIndex]int{},
		},
		tags: map[int][]*tag{}, orders: map[int]*order{},
	}
	d.scheduleEvents()
	if !config.Passive && !config.KeepsForecast {
		d.sendForecast()
	}
	if !config.Passive {
		d.startQueries()
		d.pollPlans()
	}
	d.timers.Push(d.Scenario.Duration(), d.finishRun)
	return d
}

// ObserveLeader reports that replica leads.
func (d *Driver) ObserveLeader(replica int) {
	d.failures.leader = replica
	d.client.leader = replica
}

// ObserveRecord takes each record of the plant and, if the driver is passive,
// each failure_start record of the active driver.
func (d *Driver) ObserveRecord(now time.Duration, record trace.Record) {
	d.now = now
	switch record.Type {
	case trace.TypeSwitch:
		d.observeMove(d.Model.SwitchByID[record.Switch], record.Position, record.Cause)
		d.fireTriggers(record)
		d.noteActivity(d.Model.Switches[d.Model.SwitchByID[record.Switch]].Feeder)
	case trace.TypeFault, trace.TypeFaultCleared:
		d.observeFault(d.Model.BusByID[record.Bus], record.Type == trace.TypeFault)
	case trace.TypeBattery:
		kill := &scenario.Event{Type: scenario.ControllerKill, Switches: []string{record.Switch}, Disk: scenario.DiskKept}
		d.emitImpliedEvent(kill, !record.Empty)
	case trace.TypeFailureStart:
		d.observeResolution(record)
	}
}

// Flush runs the timers that are due, and returns the work that arose since the last call.
func (d *Driver) Flush(now time.Duration) *Output {
	d.now = now
	for d.NextDeadline() <= now {
		run, _ := d.timers.PopDue(now)
		run()
	}
	output := d.output
	d.output = Output{}
	return &output
}

// NextDeadline returns when Flush must next be called, if no input arrives before.
func (d *Driver) NextDeadline() time.Duration {
	if d.done {
		return Never
	}
	return d.timers.NextDeadline()
}

// IsDone reports whether the scenario's duration has passed.
func (d *Driver) IsDone() bool { return d.done }

func (d *Driver) finishRun() {
	d.abandonQueries()
	d.writeRecord(trace.Record{Type: trace.TypeEnd})
	d.done = true
}

func (d *Driver) writeRecord(record trace.Record) {
	if !d.Passive && !d.done {
		record.T = d.now
		d.output.Records = append(d.output.Records, record)
	}
}
