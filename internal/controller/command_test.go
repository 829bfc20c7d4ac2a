package controller

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// createTie returns an open switch with a dead `to` side.
func createTie(t testing.TB) *fixture {
	f := createFixture(t, 0, false)
	f.loseVoltage(switchio.NoPassage, toSide)
	return f
}

func TestDuplicateAndOlderCommandsDoNotActuate(t *testing.T) {
	f := createTie(t)
	older, command := f.buildCommand(9, true), f.buildCommand(10, true)
	f.sendCommand(command)
	expected := command.Time + fieldlink.GetStartTimeout(0)
	if f.expectRequestCount(1); f.requests[0].Deadline != expected {
		t.Errorf("deadline is %v, expected %v", f.requests[0].Deadline, expected)
	}
	f.expectResult(10, fieldlink.ResultRunning, true)
	f.answerRequest(switchio.OutcomeLineTestFailed)
	f.sendCommand(command)
	f.sendCommand(older)
	f.expectRequestCount(1)
	f.expectResult(10, fieldlink.ResultLineTestFailed, false)
}

func TestRebootKeepsEpochAndFencesOldBoot(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, true))
	f.answerRequest(switchio.OutcomeLineTestFailed)
	delayed := f.buildCommand(11, true)
	f.rebootController()
	f.sendCommand(f.buildCommand(10, true))
	if f.expectResult(10, fieldlink.ResultUnknown, false); f.pollStatus().Events[1].Epoch != 10 {
		t.Error("the failed line test is not reported after the reboot")
	}
	f.store.record = nil
	f.rebootController()
	f.sendCommand(delayed)
	f.expectRequestCount(1)
}

func TestRefusedCommandRaisesEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fixture, *fieldlink.Command)
		expected fieldlink.Result
	}{
		"late": {func(f *fixture, _ *fieldlink.Command) { f.advanceTime(fieldlink.GetStartTimeout(0)) },
			fieldlink.ResultExpired},
		"future timestamp": {func(_ *fixture, c *fieldlink.Command) { c.Time += time.Second }, fieldlink.ResultExpired},
		"supply lost and returned": {func(f *fixture, _ *fieldlink.Command) {
			f.advanceTime(10 * time.Millisecond)
			f.loseVoltage(switchio.NoPassage, fromSide)
			f.senseEvent(func(e *switchio.Event) { e.Live[fromSide] = true })
		}, fieldlink.ResultExpired},
		"loss that no leader has acknowledged": {func(f *fixture, c *fieldlink.Command) {
			f.loseVoltage(switchio.NoPassage, fromSide)
			f.senseEvent(func(e *switchio.Event) { e.Live[fromSide] = true })
			f.advanceTime(10 * time.Millisecond)
			*c = *f.buildCommand(c.Epoch, true)
		}, fieldlink.ResultExpired},
		"both sides live": {func(f *fixture, _ *fieldlink.Command) { f.restoreVoltage() }, fieldlink.ResultLive},
		"full disk":       {func(f *fixture, _ *fieldlink.Command) { f.store.isFull = true }, fieldlink.ResultDiskFailed},
		"already open":    {func(_ *fixture, c *fieldlink.Command) { c.Close = false }, fieldlink.ResultDone},
		"local": {func(f *fixture, _ *fieldlink.Command) {
			f.changeReading(func(r *switchio.Reading) { r.Local = true })
		}, fieldlink.ResultLocal},
	} {
		t.Run(name, func(t *testing.T) {
			f := createTie(t)
			command := f.buildCommand(10, true)
			test.prepare(f, command)
			f.sendCommand(command)
			f.expectRequestCount(0)
			f.expectResult(10, test.expected, false)
		})
	}
}

func TestOpenProceedsOnFullDiskUnlessOnlyIfDead(t *testing.T) {
	f := createFixture(t, 0, true)
	f.store.isFull = true
	command := f.buildCommand(10, false)
	command.OnlyIfDead = true
	f.sendCommand(command)
	f.expectResult(10, fieldlink.ResultLive, false)
	f.sendCommand(f.buildCommand(11, false))
	f.expectRequestCount(1)
}

func TestCommandWaitsForMechanism(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, true))
	f.answerRequest(switchio.OutcomeMoving)
	f.sendCommand(f.buildCommand(11, true))
	f.sendCommand(f.buildCommand(12, false))
	f.expectRequestCount(1)
	f.answerRequest(switchio.OutcomeDone)
	if f.expectRequestCount(2); f.requests[1].Epoch != 12 {
		t.Fatalf("second request has epoch %d, expected 12", f.requests[1].Epoch)
	}
	f.expectResult(12, fieldlink.ResultRunning, true)
	f.answerRequest(switchio.OutcomeMoving)
	f.sendCommand(f.buildCommand(13, true))
	f.advanceTime(2 * time.Second)
	f.expectResult(13, fieldlink.ResultExpired, true)
}

func TestRequestRefusedAsBusyExpires(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, true))
	f.changeReading(func(r *switchio.Reading) { r.Moving = true })
	f.changeReading(func(r *switchio.Reading) { r.Moving = false })
	f.expectResult(10, fieldlink.ResultRunning, true)
	f.advanceTime(2 * time.Second)
	f.expectResult(10, fieldlink.ResultExpired, false)
}

func TestStateRecordIsChecked(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, false))
	intact := f.store.record
	for index := range intact {
		f.store.record = slices.Clone(intact)
		f.store.record[index] ^= 0x10
		if f.rebootController(); f.durable.epoch != 0 || f.Counters()["corrupt_records"] != 1 {
			t.Fatalf("damage at byte %d was not detected", index)
		}
	}
	future := slices.Clone(intact[:len(intact)-crc32.Size])
	future[len(stateMagic)]++
	f.store.record = binary.BigEndian.AppendUint32(future, crc32.ChecksumIEEE(future))
	if _, err := f.createController(); err == nil || !strings.Contains(err.Error(), "format version 6") {
		t.Errorf("a record of version 6 gave the error %v", err)
	}
	f.store.record, f.address = intact, f.address+1
	if _, err := f.createController(); err == nil || !strings.Contains(err.Error(), "belongs to controller 0") {
		t.Errorf("another controller's record gave the error %v", err)
	}
}

// FuzzPayloads passes arbitrary authenticated payloads to the decoders and
// handlers. No input may panic, stall the timers, or close a live switch.
func FuzzPayloads(f *testing.F) {
	downlink := (&fieldlink.Downlink{
		Clock: 1, WitnessTerm: 2, Poll: true, Command: fieldlink.Command{Epoch: 3, Boot: 1, Close: true},
		Grant: &fieldpb.Grant{Version: 9, To: &fieldpb.GrantSide{Segment: 1, Peers: []*fieldpb.Peer{{Address: 40}}}},
	}).Append(nil)
	report := (&fieldlink.PeerReport{Segment: 1, Dead: true, PassageIn: true, ReplyRequested: true, EchoBoot: 1, EchoReading: 1}).Append(nil)
	f.Add(downlink, report)
	f.Fuzz(func(t *testing.T, downlinkPayload, reportPayload []byte) {
		tie, peer := createFixture(t, 0, false), createFixture(t, 1, true)
		grantSegment(tie, peer)
		var downlink fieldlink.Downlink
		if downlink.Decode(downlinkPayload) == nil {
			tie.sendRawDownlink(0, &downlink)
		}
		var report fieldlink.PeerReport
		if report.Decode(reportPayload) == nil {
			datagram, _ := peer.endpoint.SealPeerReport(tie.address, &report)
			tie.deliverDatagram(datagram.Data)
		}
		tie.advanceTime(3 * time.Second)
		tie.expectRequestCount(0)
	})
}

// startWaitingClose returns a dead, open switch at which the close with epoch 10 waits for supply.
func startWaitingClose(t *testing.T) (*fixture, *fieldlink.Command) {
	f := createTie(t)
	f.loseVoltage(switchio.NoPassage, fromSide)
	command := f.buildCommand(10, true)
	command.AwaitSupply, command.SupplySide = true, toSide
	f.sendDownlink(f.buildAnswer())
	f.sendCommand(command)
	if f.expectRequestCount(1); !f.requests[0].AwaitSupply || f.requests[0].SupplySide != toSide {
		t.Fatalf("the request is %+v, expected it to wait for supply on the `to` side", f.requests[0])
	}
	f.answerRequest(switchio.OutcomeWaiting)
	return f, command
}

func TestCancellationCountsOnlyOnceTheSwitchConfirmsIt(t *testing.T) {
	for outcome, expected := range map[switchio.Outcome]fieldlink.Result{switchio.OutcomeCancelled: fieldlink.ResultCancelled, switchio.OutcomeDone: fieldlink.ResultDone} {
		f, command := startWaitingClose(t)
		command.Cancel = true
		f.sendCommand(command)
		if f.expectRequestCount(2); f.requests[1] != (switchio.Request{ID: f.requests[0].ID, Cancel: true}) {
			t.Fatalf("the requests are %+v, expected the second to cancel the first", f.requests)
		}
		f.expectResult(10, fieldlink.ResultRunning, true)
		f.answerRequest(outcome)
		f.expectResult(10, expected, false)
	}
}

func TestCancellationThatOvertakesItsCommandConsumesTheEpoch(t *testing.T) {
	f := createTie(t)
	command := f.buildCommand(10, true)
	for _, isCancel := range []bool{true, false} {
		command.Cancel = isCancel
		f.sendCommand(command)
	}
	f.expectRequestCount(0)
	f.expectResult(10, fieldlink.ResultCancelled, false)
}

func TestHigherEpochReplacesWaitingClose(t *testing.T) {
	f, _ := startWaitingClose(t)
	f.sendCommand(f.buildCommand(11, true))
	f.answerRequest(switchio.OutcomeCancelled)
	if f.expectRequestCount(3); !f.requests[1].Cancel || f.requests[2].Epoch != 11 {
		t.Fatalf("the requests are %+v, expected a cancellation and then epoch 11", f.requests)
	}
}

func TestStateRecordOfVersion1Opens(t *testing.T) {
	f := createFixture(t, 0, true)
	var err error
	if f.store.record, err = os.ReadFile("testdata/version1.state"); err != nil {
		t.Fatal(err)
	}
	f.rebootController()
	if status := f.pollStatus(); status.Epoch != 10 || status.GrantVersion != 0 || status.WitnessIndex != 40 || len(f.isolation.sides[toSide].peers) != 1 {
		t.Errorf("the status is %+v, expected epoch 10, witness index 40, and a grant with one peer that any leader replaces", status)
	}
}

func TestWitnessIsFlaggedAsSavedOnlyOnceOnDisk(t *testing.T) {
	f := createTie(t)
	for _, isFull := range []bool{true, false} {
		f.store.isFull = isFull
		f.sendDownlink(&fieldlink.Downlink{WitnessIndex: 40, Poll: true, SaveWitness: true})
		if isSaved := f.pollStatus().Flags.Has(fieldlink.FlagWitnessSaved); isSaved == isFull {
			t.Errorf("with a full disk %t, the witness is flagged as saved %t", isFull, isSaved)
		}
	}
}

func TestCommandExpiresAtTheEndOfItsExtendedLifetime(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{5800 * time.Millisecond: 1, 5900 * time.Millisecond: 0} {
		f := createTie(t)
		command := f.buildCommand(10, true)
		command.LifetimeExtension = 4 * time.Second
		f.advanceTime(delay)
		f.sendCommand(command)
		f.expectRequestCount(expectedCount)
	}
}
