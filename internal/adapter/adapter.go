// Package adapter presents one DNP3 device to its controller as package switchio describes, as a pure state machine.
//
// A device gives no such guarantees by itself, so they rest on three mechanisms:
//
//   - Each reading has a lease. A poll proves the device's state as of its sending, less the map's report time,
//     and the reading is valid for the sense time from then. Whatever prevents that proof lets the lease end,
//     which silences the controller, even if the adapter is paused.
//   - A change that cannot be dated within the sense time, or that may have been missed, begins a new cabinet.
//   - An operate is sent only if the device's select timeout ends before the request's deadline.
//
// The runtime calls Flush after each batch of inputs and at NextDeadline. All times are on the cabinet clock.
package adapter

import (
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/master"
	"fenmark.example/fenmark/internal/switchio"
)

// ResponseTimeout is the time after which the adapter abandons a request and its stream.
const ResponseTimeout = 2 * time.Second

// minPollBudget is the least that the sense time must leave for the poll interval and the round trips.
const minPollBudget = 20 * time.Millisecond

// roundTripsPerBudget covers what one lease can need: the poll interval or a poll, a select, an operate, the poll that
// shows a change, and the one that shows its flags.
const roundTripsPerBudget = 6

// Config describes one start of an adapter.
type Config struct {
	Map *pointmap.Map
	// SenseTime is the `sense_ms` of the controller and the supervisor. It is at least GetMinSenseTime.
	SenseTime time.Duration
	// IsReadOnly forbids every control, the reset of fault flags included.
	IsReadOnly bool
	// ClockID changes whenever the cabinet clock restarts.
	ClockID string
	// Seed is random, and drawn afresh at each start.
	Seed uint64
	// SavedState is the last Output.State, or nil.
	SavedState []byte
	// MayBeOutdated means that nothing shows SavedState to be the last one, as after an old copy of the disk.
	MayBeOutdated bool
}

// Output is the work that a Flush releases. The runtime makes State durable before it does any of the rest.
type Output struct {
	// State is nil if it has not changed.
	State []byte
	// NewCabinetReason tells why the history has ended, if it has.
	NewCabinetReason string
	// Readings can end with switchio.ResetReading.
	Readings []switchio.Reading
	// Warning is a message for the log.
	Warning error
	// ClosesDevice ends the device's stream. The runtime then opens another, and calls SetConnected.
	ClosesDevice bool
	DeviceBytes  []byte
}

// Adapter is not safe for concurrent use.
type Adapter struct {
	config     Config
	points     *pointmap.Map
	canControl bool
	random     *rand.Rand
	master     *master.Master
	output     Output
	// pollObjects reads the events, and then the static values.
	pollObjects []byte

	durable     durableState
	isStateDue  bool
	isAttached  bool
	isAttachDue bool
	// problem tells why the latest poll renewed no lease.
	problem string

	association association
	image       image
	evidence    evidence
	loadMeter   loadMeter
	faultMeter  faultMeter
	// reset clears the fault flags, and selected is the operation that has the stream.
	reset, selected *operation
	nextResetAt     time.Duration
}

// GetMinSenseTime returns the least sense time that a device's delays allow, given its longest round trip.
func GetMinSenseTime(points *pointmap.Map, roundTrip time.Duration) time.Duration {
	return 2*points.ReportTime + max(minPollBudget, roundTripsPerBudget*roundTrip)
}

// New starts an adapter, with no stream to its device.
func New(config Config, now time.Duration) (*Adapter, error) {
	points := config.Map
	a := &Adapter{
		config: config, points: points, canControl: !config.IsReadOnly && len(points.ListControlGaps()) == 0,
		random: rand.New(rand.NewPCG(config.Seed, 0)), problem: "the device has not answered yet",
		master: master.New(master.Config{
			MasterAddress: points.MasterAddress, OutstationAddress: points.OutstationAddress,
			ResponseTimeout: ResponseTimeout, StaleReadCount: maxStaleSequenceCount,
		}),
		pollObjects: append(points.EncodeEventRead(), application.EncodeClasses(0)...),
		image:       newImage(points), evidence: newEvidence(), faultMeter: faultMeter{faultCurrentAt: never},
	}
	return a, a.restoreState(now)
}

// Attach connects a controller that has just booted. It gets its first reading once there is a lease.
func (a *Adapter) Attach() {
	a.Detach()
	a.isAttachDue = true
}

// Detach ends the attachment, and with it each request that has not been operated.
func (a *Adapter) Detach() {
	a.isAttached, a.isAttachDue, a.output.Readings = false, false, nil
	if move := a.durable.Move; move != nil && !move.IsOperated {
		a.endOperation(move, switchio.OutcomeCancelled)
	}
	if block := a.durable.Block; block != nil && !block.IsOperated {
		a.endOperation(block, switchio.OutcomeExpired)
	}
}

// Flush runs the timers that are due, and returns what to save and send.
func (a *Adapter) Flush(now time.Duration) Output {
	if err := a.master.CheckTimeout(now); err != nil {
		a.SetConnected(false)
		a.problem, a.output.ClosesDevice = err.Error(), true
	}
	if a.isAttachDue && a.hasLease(now) {
		a.replayEvents()
	}
	a.advanceOperations(now)
	a.sendNextRequest(now)
	output := a.output
	a.output, output.DeviceBytes = Output{}, a.master.TakeOutput()
	if until := a.evidence.getFlaggedUntil(); a.image.isComplete && until != a.durable.FlaggedUntil {
		a.durable.FlaggedUntil, a.isStateDue = until, true
	}
	if hasGap := a.evidence.isLost || len(a.evidence.pending) > 0; a.isStateDue || hasGap != a.durable.HasGap {
		a.durable.HasGap = hasGap
		a.isStateDue, output.State = false, a.encodeState()
	}
	return output
}

// NextDeadline returns when Flush must next be called. It is valid after a Flush.
func (a *Adapter) NextDeadline() time.Duration {
	deadline := min(a.master.NextDeadline(), a.getExpiry(a.durable.Move), a.getExpiry(a.durable.Block))
	if a.association.isConnected && a.master.IsIdle() {
		deadline = min(deadline, a.getPollTime())
	}
	return deadline
}

// GetProblem tells why the switch's state is unknown, or returns "" if it is known.
func (a *Adapter) GetProblem(now time.Duration) string {
	switch {
	case a.hasLease(now):
		return ""
	case a.problem == "":
		return "the device's delay exceeds sense_ms"
	}
	return a.problem
}

func (a *Adapter) hasLease(now time.Duration) bool {
	return now < a.durable.Reading.ValidUntil && !a.evidence.isLost
}

func (a *Adapter) replayEvents() {
	a.isAttached, a.isAttachDue = true, false
	for _, event := range a.durable.Events[:len(a.durable.Events)-1] {
		replay := switchio.Reading{Cabinet: a.durable.Reading.Cabinet, Event: event, IsReplay: true}
		a.output.Readings = append(a.output.Readings, replay)
	}
	a.advanceReading()
}

func (a *Adapter) emitReading() {
	if a.isAttached {
		a.output.Readings = append(a.output.Readings, a.durable.Reading)
	}
}

// advanceReading publishes a change of a field that Reading.Number covers.
func (a *Adapter) advanceReading() {
	a.durable.Reading.Number++
	a.isStateDue = true
	a.emitReading()
}
