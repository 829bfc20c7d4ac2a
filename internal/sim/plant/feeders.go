package plant

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/schedule"
)

const (
	// unsetTimeZero stands for time 0 until SetTimeZero, so that plant time is
	// negative before it and only jumps forward.
	unsetTimeZero = time.Duration(1 << 61)
	// beforeTimeZero precedes every plant time.
	beforeTimeZero = -3 * (unsetTimeZero / 2)
	// refreshSpreadMS spreads the load flows of one profile step over a second,
	// so that they do not delay a trip.
	refreshSpreadMS = 1000
)

// Feeders is the state machine of the feeders that one process hosts.
type Feeders struct {
	settings     Settings
	timeZero     time.Duration
	hosted       map[grid.FeederIndex]*hostedFeeder
	inbox        []Message
	timers       schedule.Queue[Operation] // in plant time
	profileSteps schedule.Queue[profileTimer]
	output       FeederOutput
}

type hostedFeeder struct {
	Feeder
	locked  bool
	waiting []*Acquire
}

type profileTimer struct {
	layout *Layout
	step   int
}

// FeederOutput is the result of Feeders.Flush.
type FeederOutput struct {
	Messages []Message // for feeders hosted elsewhere
	Senses   []Sense   // for the switches of the hosted feeders
	Records  []trace.Record
	// TripDelay is the longest time by which one of the trips was late.
	TripDelay time.Duration
}

// NewFeeders returns the state machine of feeders, which it then owns.
func NewFeeders(settings Settings, feeders []Feeder) *Feeders {
	f := &Feeders{settings: settings, timeZero: unsetTimeZero, hosted: make(map[grid.FeederIndex]*hostedFeeder, len(feeders))}
	for _, feeder := range feeders {
		f.hosted[feeder.Layout.Index] = &hostedFeeder{Feeder: feeder}
		f.Submit(0, newFeederRefresh(feeder.Layout))
		f.scheduleProfileStep(feeder.Layout, 0)
		for index, s := range feeder.State.Switches {
			if s.Battery.IsDraining {
				target := Ref{feeder.Layout.Index, int32(index)}
				f.timers.Push(s.Battery.getDeadline(), Operation{Kind: OperationBattery, Target: target})
			}
		}
	}
	return f
}

func newFeederRefresh(layout *Layout) Operation {
	return Operation{Kind: OperationRefreshFeeder, Target: Ref{layout.Index, layout.Breaker}}
}

// scheduleProfileStep schedules the first step after time 0 whose index is at least step.
func (f *Feeders) scheduleProfileStep(layout *Layout, step int) {
	for ; step < len(f.settings.Profile); step++ {
		if at := f.settings.Profile[step].At; at > 0 {
			f.profileSteps.Push(at+time.Duration(layout.Index%refreshSpreadMS)*time.Millisecond, profileTimer{layout, step})
			return
		}
	}
}

// SetTimeZero gives the local time of time 0. A later call corrects it.
func (f *Feeders) SetTimeZero(timeZero time.Duration) { f.timeZero = timeZero }

// Submit starts a transaction, which the next Flush runs as far as it can.
func (f *Feeders) Submit(now time.Duration, operation Operation) {
	operation.SubmittedAt = now - f.timeZero
	f.acquireLocks(operation, []grid.FeederIndex{operation.Target.Feeder})
}

// HandleMessage takes a message for a hosted feeder.
func (f *Feeders) HandleMessage(message Message) { f.sendMessage(message) }

// NextDeadline returns the local time at which Flush is next needed.
func (f *Feeders) NextDeadline() time.Duration {
	if len(f.inbox) > 0 {
		return 0
	}
	deadline := min(f.timers.NextDeadline(), f.profileSteps.NextDeadline())
	if deadline == schedule.Never {
		return deadline
	}
	return deadline + f.timeZero
}

// Flush handles all queued messages and due timers.
func (f *Feeders) Flush(now time.Duration) FeederOutput {
	plantTime := now - f.timeZero
	for {
		for next := 0; next < len(f.inbox); next++ {
			f.dispatchMessage(plantTime, f.inbox[next])
		}
		clear(f.inbox)
		f.inbox = f.inbox[:0]
		if operation, ok := f.timers.PopDue(plantTime); ok {
			f.Submit(now, operation)
		} else if timer, ok := f.profileSteps.PopDue(plantTime); ok {
			f.Submit(now, newFeederRefresh(timer.layout))
			f.scheduleProfileStep(timer.layout, timer.step+1)
		} else {
			output := f.output
			f.output = FeederOutput{}
			return output
		}
	}
}

func (f *Feeders) sendMessage(message Message) {
	if f.hosted[message.To] != nil {
		f.inbox = append(f.inbox, message)
	} else {
		f.output.Messages = append(f.output.Messages, message)
	}
}

func (f *Feeders) acquireLocks(operation Operation, required []grid.FeederIndex) {
	f.sendMessage(Message{To: required[0], Acquire: &Acquire{Operation: operation, Required: required}})
}

func (f *Feeders) dispatchMessage(plantTime time.Duration, message Message) {
	feeder := f.hosted[message.To]
	switch {
	case message.Acquire != nil:
		feeder.waiting = append(feeder.waiting, message.Acquire)
	case message.Release != nil:
		if message.Release.State != nil {
			feeder.State = message.Release.State
		}
		// The senses leave before the next lock is granted, so every switch
		// sees the transactions in their serial order.
		f.output.Senses = append(f.output.Senses, message.Release.Senses...)
		feeder.locked = false
	case message.Sag:
		for index, s := range feeder.State.Switches {
			if s.Closed && s.Live[grid.From] {
				f.output.Senses = append(f.output.Senses, Sense{Switch: feeder.Layout.Switches[index].Index, Sag: true})
			}
		}
	}
	if !feeder.locked && len(feeder.waiting) > 0 {
		f.grantLock(plantTime, feeder)
	}
}

func (f *Feeders) grantLock(plantTime time.Duration, feeder *hostedFeeder) {
	acquire := feeder.waiting[0]
	feeder.waiting = slices.Delete(feeder.waiting, 0, 1)
	feeder.locked = true
	acquire.Locked = append(acquire.Locked, feeder.Feeder)
	if count := len(acquire.Locked); count < len(acquire.Required) {
		f.sendMessage(Message{To: acquire.Required[count], Acquire: acquire})
		return
	}
	t := newTransaction(&f.settings, acquire, plantTime)
	if missing := t.collectRegion(); len(missing) > 0 {
		for _, index := range acquire.Required {
			f.sendMessage(Message{To: index, Release: &Release{}})
		}
		f.acquireLocks(acquire.Operation, slices.Sorted(slices.Values(append(missing, acquire.Required...))))
		return
	}
	t.applyOperation()
	f.commitTransaction(t)
}

func (f *Feeders) commitTransaction(t *transaction) {
	for _, feeder := range t.locked {
		feeder.State.Clock = t.time
		f.sendMessage(Message{To: feeder.Layout.Index, Release: &Release{State: feeder.State, Senses: t.listSenses(feeder.Layout.Index)}})
	}
	for _, sibling := range t.sagged {
		f.sendMessage(Message{To: sibling, Sag: true})
	}
	for _, timer := range t.timers {
		f.timers.Push(timer.at, timer.operation)
	}
	f.output.Records = append(f.output.Records, t.records...)
	f.output.TripDelay = max(f.output.TripDelay, t.tripDelay)
}
