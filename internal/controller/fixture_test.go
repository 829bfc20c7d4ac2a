package controller

import (
	"errors"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	testReplicaCount = 3
	testClock        = 77
	ms               = time.Millisecond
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
	*fieldpb.Status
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
	// senseTime applies from the next boot.
	senseTime time.Duration

	statuses    []sentStatus
	peerReports []fieldlink.Datagram
	requests    []switchio.Request
}

// createFixture boots the controller of a live, closed switch or of a live, open one.
func createFixture(t testing.TB, index int, isClosed bool) *fixture {
	f := &fixture{t: t, address: fieldlink.ControllerAddress(index), now: time.Hour}
	f.reading = switchio.Reading{Closed: isClosed, LineTest: true, Terminals: [2]switchio.Terminal{{Live: true}, {Live: true}}}
	f.rebootController()
	return f
}

func (f *fixture) createController() (*Controller, error) {
	return New(Config{
		Address: f.address, Key: testKeys.ControllerKey(f.address), ReplicaCount: testReplicaCount,
		Boot: uint32(f.reading.Number + 1), Store: &f.store, SenseTime: f.senseTime,
	}, f.now)
}

func (f *fixture) rebootController() {
	var err error
	if f.Controller, err = f.createController(); err != nil {
		f.t.Fatal(err)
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
		status := &fieldpb.Status{}
		_, payload, err := fieldlink.NewReplicaEndpoint(datagram.To, testKeys).Open(datagram.Data)
		if err := errors.Join(err, status.UnmarshalVT(payload)); err != nil {
			f.t.Fatal(err)
		}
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

// loseVoltage makes those sides dead, with the given passage latched.
func (f *fixture) loseVoltage(passage switchio.Direction, sides ...int) {
	f.changeReading(func(r *switchio.Reading) {
		for _, side := range sides {
			r.Terminals[side] = switchio.Terminal{LossNumber: r.Number, LossTime: f.now}
		}
		if passage != switchio.NoPassage {
			r.Passage, r.PassageNumber = passage, r.Number
		}
	})
}

func (f *fixture) restoreVoltage() {
	f.changeReading(func(r *switchio.Reading) { r.Terminals[fromSide].Live, r.Terminals[toSide].Live = true, true })
}

// answerRequest gives the latest request an outcome.
func (f *fixture) answerRequest(outcome switchio.Outcome) {
	request := f.requests[len(f.requests)-1]
	f.changeReading(func(r *switchio.Reading) {
		r.RequestID, r.Outcome, r.Moving = request.ID, outcome, outcome == switchio.OutcomeMoving
		if outcome == switchio.OutcomeLineTestFailed {
			r.FailedTestEpoch, r.FailedTestTime = request.Epoch, f.now
		}
		if outcome == switchio.OutcomeDone {
			r.Closed, r.Cause, r.MoveNumber = request.Close, request.Cause, r.Number
		}
	})
}

func (f *fixture) deliverDatagram(data []byte) {
	f.HandleDatagram(f.now, data)
	f.collectOutput()
}

func (f *fixture) sendRawDownlink(replica int, m *fieldpb.Downlink) {
	f.deliverDatagram(fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(replica), testKeys).Seal(f.address, m).Data)
}

// sendDownlink sends m from replica 1, as the leader of term 2 with the same clock as the test.
func (f *fixture) sendDownlink(m *fieldpb.Downlink) {
	m.Clock, m.StampMs, m.WitnessTerm = testClock, toMilliseconds(f.now), 2
	f.sendRawDownlink(1, m)
}

func (f *fixture) pollStatus() *fieldpb.Status {
	f.advanceTime(f.pacing.ReplyGap)
	count := len(f.statuses)
	f.sendDownlink(&fieldpb.Downlink{Poll: true})
	f.advanceTime(f.pacing.ReplyGap)
	if len(f.statuses) == count {
		f.t.Fatal("a poll got no reply")
	}
	return f.statuses[count].Status
}

// buildCommand returns a command stamped with a fresh status.
func (f *fixture) buildCommand(epoch uint64, isClose bool) *fieldpb.Command {
	status := f.pollStatus()
	return &fieldpb.Command{Epoch: epoch, Boot: status.Boot, TimeMs: status.TimeMs, Close: isClose}
}

func (f *fixture) sendCommand(command *fieldpb.Command) {
	f.sendDownlink(&fieldpb.Downlink{Command: command})
}

func (f *fixture) expectRequestCount(expected int) {
	f.t.Helper()
	if len(f.requests) != expected {
		f.t.Fatalf("%v made the requests %+v, expected %d", f.address, f.requests, expected)
	}
}

func (f *fixture) expectResult(epoch uint64, result fieldpb.Result, isMoving bool) {
	f.t.Helper()
	status := f.pollStatus()
	if status.Epoch != epoch || status.Result != result || hasFlag(status, fieldpb.Flag_FLAG_MOVING) != isMoving {
		f.t.Fatalf("status has epoch %d, %v and flags %b; expected epoch %d, %v and moving %t", status.Epoch, status.Result, status.Flags, epoch, result, isMoving)
	}
}

func hasFlag(status *fieldpb.Status, flag fieldpb.Flag) bool { return status.Flags&uint32(flag) != 0 }
