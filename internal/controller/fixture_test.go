package controller

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	testReplicaCount = 3
	testClock        = 77
	ms               = time.Millisecond
	testSenseTime    = 40 * ms
)

var testKeys = fieldlink.NewKeyring([]byte("test secret"))

type memoryStore struct {
	record []byte
	isFull bool
}

func (s *memoryStore) Load() ([]byte, error) { return s.record, nil }

func (s *memoryStore) Save(record []byte) error {
	if s.isFull {
		return errors.New("disk is full")
	}
	s.record = record
	return nil
}

type sentStatus struct {
	*fieldlink.Report
	at      time.Duration
	replica int
}

// fixture is one controller whose switch and replicas the test plays.
type fixture struct {
	*Controller
	t       testing.TB
	address fieldlink.Address
	now     time.Duration
	store   memoryStore
	reading switchio.Reading

	// stored is the newest status that the replicas hold.
	stored fieldlink.Status
	// retained holds the switch's events before reading.Event.
	retained []switchio.Event

	statuses    []sentStatus
	peerReports []fieldlink.Datagram
	forwarded   []fieldlink.Datagram // to replicas
	requests    []switchio.Request
}

// createFixture boots the controller of a live, closed switch or of a live, open one.
func createFixture(t testing.TB, index int, isClosed bool) *fixture {
	f := &fixture{t: t, address: fieldlink.ControllerAddress(index), now: time.Hour}
	f.reading = switchio.Reading{Cabinet: 5, Event: switchio.Event{Closed: isClosed, Live: [2]bool{true, true}}}
	f.rebootController()
	return f
}

func (f *fixture) createController() (*Controller, error) {
	return New(Config{
		Address: f.address, Key: testKeys.ControllerKey(f.address), ReplicaCount: testReplicaCount,
		Boot: uint32(f.reading.Number + 1), Store: &f.store, SenseTime: testSenseTime,
	}, f.now)
}

func (f *fixture) rebootController() {
	var err error
	if f.Controller, err = f.createController(); err != nil {
		f.t.Fatal(err)
	}
	for _, event := range f.retained {
		f.HandleReading(f.now, switchio.Reading{Event: event, IsReplay: true})
	}
	f.changeReading(func(*switchio.Reading) {})
}

func (f *fixture) collectOutput() {
	output := f.Flush(f.now)
	for _, request := range output.Requests {
		if request.WritesInhibit {
			f.reading.InhibitVersion = request.InhibitVersion // The controller sees it in the next reading.
		} else {
			f.requests = append(f.requests, request)
		}
	}
	for _, datagram := range output.Datagrams {
		if !datagram.To.IsReplica() {
			f.peerReports = append(f.peerReports, datagram)
			continue
		}
		if fieldlink.PeekPayload(datagram.Data) == nil {
			f.forwarded = append(f.forwarded, datagram)
			continue
		}
		status := &fieldlink.Report{}
		_, payload, err := fieldlink.NewReplicaEndpoint(datagram.To, testKeys).Open(datagram.Data)
		if err := errors.Join(err, status.Decode(payload, &f.stored)); err != nil {
			f.t.Fatal(err)
		}
		f.stored = status.Status
		f.statuses = append(f.statuses, sentStatus{status, f.now, datagram.To.Index()})
	}
	if f.NextDeadline() <= f.now {
		f.t.Fatalf("NextDeadline is %v after a Flush at %v", f.NextDeadline(), f.now)
	}
}

func (f *fixture) advanceTime(interval time.Duration) {
	end := f.now + interval
	for f.NextDeadline() <= end {
		f.now = f.NextDeadline()
		f.collectOutput()
	}
	f.now = end
}

func (f *fixture) changeReading(change func(*switchio.Reading)) {
	f.reading.Number++
	change(&f.reading)
	f.HandleReading(f.now, f.reading)
	f.collectOutput()
}

// addEvent makes the reading's next event, which change completes.
func (f *fixture) addEvent(change func(*switchio.Event)) {
	previous := f.reading.Event
	f.retained = append(f.retained, previous)
	f.reading.Event = switchio.Event{
		Sequence: previous.Sequence + 1, Time: f.now, Closed: previous.Closed, Cause: previous.Cause, Live: previous.Live, LossCounts: previous.LossCounts,
	}
	change(&f.reading.Event)
}

func (f *fixture) senseEvent(change func(*switchio.Event)) {
	f.changeReading(func(*switchio.Reading) { f.addEvent(change) })
}

// loseVoltage senses the passage, if any, and then the loss of each side, in separate events.
func (f *fixture) loseVoltage(passage switchio.Direction, sides ...int) {
	if passage != switchio.NoPassage {
		f.senseEvent(func(e *switchio.Event) { e.Passage, e.HasSag = passage, true })
	}
	for _, side := range sides {
		f.senseEvent(func(e *switchio.Event) { e.Live[side], e.LossCounts[side] = false, e.LossCounts[side]+1 })
	}
}

func (f *fixture) restoreVoltage() {
	f.senseEvent(func(e *switchio.Event) { e.Live = [2]bool{true, true} })
}

func (f *fixture) senseOpen(cause switchio.Cause) {
	f.senseEvent(func(e *switchio.Event) { e.Closed, e.Cause = false, cause })
}

// answerRequest gives the latest request for a move an outcome.
func (f *fixture) answerRequest(outcome switchio.Outcome) {
	moves := slices.DeleteFunc(slices.Clone(f.requests), func(r switchio.Request) bool { return r.Cancel })
	request := moves[len(moves)-1]
	f.changeReading(func(r *switchio.Reading) {
		r.RequestID, r.Outcome, r.Moving = request.ID, outcome, outcome == switchio.OutcomeMoving || outcome == switchio.OutcomeWaiting
		if outcome == switchio.OutcomeLineTestFailed {
			f.addEvent(func(e *switchio.Event) { e.TestFailed, e.Epoch = true, request.Epoch })
		}
		if outcome == switchio.OutcomeDone {
			f.addEvent(func(e *switchio.Event) { e.Closed, e.Cause, e.Epoch = request.Close, request.Cause, request.Epoch })
		}
	})
}

func (f *fixture) deliverDatagram(data []byte) {
	f.HandleDatagram(f.now, data)
	f.collectOutput()
}

func (f *fixture) sendRawDownlink(replica int, m *fieldlink.Downlink) {
	f.deliverDatagram(fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(replica), testKeys).Seal(f.address, m).Data)
}

// sendDownlink sends m from replica 1, as the leader of term 2 with the same clock as the test.
func (f *fixture) sendDownlink(m *fieldlink.Downlink) {
	m.Clock, m.Stamp, m.WitnessTerm = testClock, f.now, 2
	f.sendRawDownlink(1, m)
}

func (f *fixture) pollStatus() *fieldlink.Report {
	f.advanceTime(f.pacing.ReplyGap)
	count := len(f.statuses)
	f.sendDownlink(&fieldlink.Downlink{Poll: true})
	f.advanceTime(f.pacing.ReplyGap)
	if len(f.statuses) == count {
		f.t.Fatal("a poll got no reply")
	}
	return f.statuses[len(f.statuses)-1].Report
}

// buildCommand returns a command stamped with a fresh status.
func (f *fixture) buildCommand(epoch uint64, isClose bool) *fieldlink.Command {
	status := f.pollStatus()
	return &fieldlink.Command{Epoch: epoch, Boot: status.Boot, Time: status.Time, Close: isClose}
}

func (f *fixture) sendCommand(command *fieldlink.Command) {
	f.sendDownlink(&fieldlink.Downlink{Command: *command})
}

func (f *fixture) expectRequestCount(expected int) {
	f.t.Helper()
	if len(f.requests) != expected {
		f.t.Fatalf("%v made the requests %+v, expected %d", f.address, f.requests, expected)
	}
}

func (f *fixture) expectResult(epoch uint64, result fieldlink.Result, isMoving bool) {
	f.t.Helper()
	status := f.pollStatus()
	if status.Epoch != epoch || status.Result != result || status.Moving != isMoving {
		f.t.Fatalf("status has epoch %d, %v and moving %t; expected epoch %d, %v and moving %t", status.Epoch, status.Result, status.Moving, epoch, result, isMoving)
	}
}

// buildAnswer acknowledges the stored status and its events.
func (f *fixture) buildAnswer() *fieldlink.Downlink {
	acknowledgement := fieldlink.Acknowledgement{TimeMS: uint32(f.stored.Time.Milliseconds()), Sequence: f.stored.Sequence}
	return &fieldlink.Downlink{HasAcknowledgement: true, Acknowledgement: acknowledgement}
}
