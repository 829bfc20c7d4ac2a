package plant

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/switchio"
)

// cluster runs each feeder as its own machine, with skewed clocks and links
// that deliver serialized messages in a random interleaving.
type cluster struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Duration
	machines []*Feeders
	links    []*testLink // by sender, then receiver
	records  []trace.Record
	sensed   map[grid.SwitchIndex]SwitchState
	isMoving map[grid.SwitchIndex]bool
	answers  int
}

type testLink struct {
	encoder *gob.Encoder
	decoder *gob.Decoder
	queued  int
}

func newCluster(t *testing.T, index *Index, seed uint64) *cluster {
	model := index.model
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Minute,
		sensed: map[grid.SwitchIndex]SwitchState{}, isMoving: map[grid.SwitchIndex]bool{},
	}
	for _, feeder := range index.BuildFeeders(func(s grid.SwitchIndex) bool { return !model.Switches[s].NormallyOpen }) {
		machine := NewFeeders(NewSettings(scenario.Default(), seed), []Feeder{feeder})
		machine.SetTimeZero(time.Duration(c.random.IntN(300)) * time.Millisecond)
		c.machines = append(c.machines, machine)
		for range model.Feeders {
			buffer := new(bytes.Buffer)
			c.links = append(c.links, &testLink{encoder: gob.NewEncoder(buffer), decoder: gob.NewDecoder(buffer)})
		}
	}
	return c
}

func (c *cluster) flushMachine(index int) {
	output := c.machines[index].Flush(c.now)
	c.records = append(c.records, output.Records...)
	for _, sense := range output.Senses {
		if sense.State != nil {
			c.sensed[sense.Switch] = *sense.State
		}
		if sense.Outcome != switchio.OutcomeNone {
			c.answers++
			c.isMoving[sense.Switch] = false
		}
	}
	for _, message := range output.Messages {
		link := c.links[index*len(c.machines)+int(message.To)]
		link.queued++
		if err := link.encoder.Encode(message); err != nil {
			c.t.Fatal(err)
		}
	}
}

// deliverMessage delivers one message on a random link, and reports whether there was one.
func (c *cluster) deliverMessage() bool {
	for _, index := range c.random.Perm(len(c.links)) {
		if link := c.links[index]; link.queued > 0 {
			link.queued--
			var message Message
			if err := link.decoder.Decode(&message); err != nil {
				c.t.Fatal(err)
			}
			c.machines[message.To].HandleMessage(message)
			c.flushMachine(int(message.To))
			return true
		}
	}
	return false
}

func (c *cluster) advanceTime(duration time.Duration) {
	c.now += duration
	for index := range c.machines {
		c.flushMachine(index)
	}
}

// replay rebuilds the plant's state from the sorted trace alone.
type replay struct {
	model  *grid.Model
	closed []bool
	faults map[string]bool
}

func (r *replay) findLive() []bool {
	return findLiveSegments(r.model, func(s grid.SwitchIndex) bool { return r.closed[s] })
}

// energizesFault reports whether closing the switch would energize a fault.
func (r *replay) energizesFault(index grid.SwitchIndex) (found bool) {
	before := r.findLive()
	r.closed[index] = true
	after := r.findLive()
	r.closed[index] = false
	for bus := range r.faults {
		segment := r.model.GetSegmentOfBus(bus)
		found = found || after[segment] && !before[segment]
	}
	return found
}

func (r *replay) applyRecord(t *testing.T, record trace.Record) {
	index := r.model.SwitchByID[record.Switch]
	live, sides := r.findLive(), r.model.Switches[index].Segments
	switch record.Type {
	case trace.TypeFault:
		r.faults[record.Bus] = true
	case trace.TypeFaultCleared:
		delete(r.faults, record.Bus)
	case trace.TypeLineTestFailed:
		if !r.energizesFault(index) {
			t.Fatalf("%+v: the trace shows no fault behind the failed line test", record)
		}
	case trace.TypeSwitch:
		switch closes := record.Position == trace.Closed; {
		case closes == r.closed[index]:
			t.Fatalf("%+v: the switch already has that position", record)
		case record.Cause == trace.CauseGrant && (live[sides[0]] || live[sides[1]]):
			t.Fatalf("%+v: the switch is live", record)
		case record.Cause == trace.CauseCommand && closes && (live[sides[0]] == live[sides[1]] || r.energizesFault(index)):
			t.Fatalf("%+v: the close joins two live or two dead sides, or energizes a fault", record)
		}
		r.closed[index] = !r.closed[index]
	}
}

func TestConcurrentTransactionsGiveSerialTrace(t *testing.T) {
	const operationCount = 400
	recordCounts := map[string]int{}
	for seed := range uint64(12) {
		network, err := generate.Network(generate.NetworkOptions{FeederCount: 5, SwitchCount: 30, Seed: seed})
		if err != nil {
			t.Fatal(err)
		}
		model, err := network.Build()
		if err != nil {
			t.Fatal(err)
		}
		r := &replay{model: model, faults: map[string]bool{}}
		for index := range model.Switches {
			model.Switches[index].LineTest = true
			r.closed = append(r.closed, !model.Switches[index].NormallyOpen)
		}
		index := NewIndex(model, scenario.Default())
		c := newCluster(t, index, seed)
		requestCount := 0
		for range operationCount {
			operation := drawOperation(c.random, index)
			if operation.Kind == OperationMove && operation.Request.Cause != switchio.CauseManual {
				moved := model.Feeders[operation.Target.Feeder].Switches[operation.Target.Index]
				if c.isMoving[moved] {
					continue
				}
				requestCount++
				c.isMoving[moved], operation.TravelNumber = true, uint64(requestCount)
				if start := operation; start.Request.Close {
					start.Kind = OperationStartMove
					c.machines[start.Target.Feeder].Submit(c.now, start)
				}
			}
			c.machines[operation.Target.Feeder].Submit(c.now, operation)
			c.advanceTime(10 * time.Millisecond)
			for range c.random.IntN(16) {
				c.deliverMessage()
			}
		}
		for range 10 {
			for c.advanceTime(time.Second); c.deliverMessage(); {
			}
		}
		if c.answers != requestCount {
			t.Fatalf("seed %d: %d of %d moves were answered", seed, c.answers, requestCount)
		}
		for _, record := range trace.Merge(c.records) {
			r.applyRecord(t, record)
			recordCounts[string(record.Type)+string(record.Cause)]++
		}
		live := r.findLive()
		for s, state := range c.sensed {
			if sides := model.Switches[s].Segments; state.Closed != r.closed[s] || state.Live != [2]bool{live[sides[0]], live[sides[1]]} {
				t.Fatalf("seed %d: switch %d last sensed %+v, which differs from the trace", seed, s, state)
			}
		}
		for bus := range r.faults {
			if live[model.GetSegmentOfBus(bus)] {
				t.Fatalf("seed %d: the fault on bus %s is still live", seed, bus)
			}
		}
	}
	for _, kind := range []string{"line_test_failed", "switchgrant", "switchcommand", "switchprotection"} {
		if recordCounts[kind] < 20 {
			t.Errorf("the traces hold %d %s records, expected at least 20", recordCounts[kind], kind)
		}
	}
}

func drawOperation(random *rand.Rand, index *Index) Operation {
	model := index.model
	move := Operation{Kind: OperationMove, Target: index.switches[random.IntN(len(model.Switches))]}
	segments := model.Feeders[random.IntN(len(model.Feeders))].Segments
	segment := segments[random.IntN(len(segments))]
	fault := Operation{Kind: OperationRepair, Target: index.segments[segment], Bus: model.SegmentID(segment)}
	switch choice := random.IntN(20); {
	case choice < 1:
		fault.Kind = OperationFault
		return fault
	case choice < 6:
		return fault
	case choice < 7:
		move.Request = switchio.Request{Close: true, Cause: switchio.CauseManual}
	case choice < 10:
		move.Request = switchio.Request{OnlyIfDead: true, Cause: switchio.CauseGrant}
	default:
		move.Request = switchio.Request{Close: choice > 11, SupplySide: uint8(choice % 2), Cause: switchio.CauseCommand}
	}
	return move
}
