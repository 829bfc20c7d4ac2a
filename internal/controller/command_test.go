package controller

import (
	"encoding/binary"
	"hash/crc32"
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
	expected := f.bootTime + time.Duration(command.TimeMs)*ms + fieldlink.CommandLifetime
	if f.expectRequestCount(1); f.requests[0].Deadline != expected {
		t.Errorf("deadline is %v, expected %v", f.requests[0].Deadline, expected)
	}
	f.expectResult(10, fieldpb.Result_RESULT_RUNNING, true)
	f.answerRequest(switchio.OutcomeLineTestFailed)
	f.sendCommand(command)
	f.sendCommand(older)
	f.expectRequestCount(1)
	f.expectResult(10, fieldpb.Result_RESULT_LINE_TEST_FAILED, false)
}

func TestRebootKeepsEpochAndFencesOldBoot(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, true))
	f.answerRequest(switchio.OutcomeLineTestFailed)
	delayed := f.buildCommand(11, true)
	f.rebootController()
	f.sendCommand(f.buildCommand(10, true))
	if f.expectResult(10, fieldpb.Result_RESULT_UNKNOWN, false); f.pollStatus().FailedTestEpoch != 10 {
		t.Error("the failed line test is not reported after the reboot")
	}
	f.store.record = nil
	f.rebootController()
	f.sendCommand(delayed)
	f.expectRequestCount(1)
}

func TestRefusedCommandRaisesEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fixture, *fieldpb.Command)
		expected fieldpb.Result
	}{
		"late":             {func(f *fixture, _ *fieldpb.Command) { f.advanceTime(fieldlink.CommandLifetime) }, fieldpb.Result_RESULT_EXPIRED},
		"future timestamp": {func(_ *fixture, c *fieldpb.Command) { c.TimeMs += 1000 }, fieldpb.Result_RESULT_EXPIRED},
		"both sides live":  {func(f *fixture, _ *fieldpb.Command) { f.restoreVoltage() }, fieldpb.Result_RESULT_LIVE},
		"full disk":        {func(f *fixture, _ *fieldpb.Command) { f.store.isFull = true }, fieldpb.Result_RESULT_DISK_FAILED},
		"already open":     {func(_ *fixture, c *fieldpb.Command) { c.Close = false }, fieldpb.Result_RESULT_DONE},
		"local": {func(f *fixture, _ *fieldpb.Command) {
			f.changeReading(func(r *switchio.Reading) { r.Local = true })
		}, fieldpb.Result_RESULT_LOCAL},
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
	f.expectResult(10, fieldpb.Result_RESULT_LIVE, false)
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
	f.expectResult(12, fieldpb.Result_RESULT_RUNNING, true)
	f.answerRequest(switchio.OutcomeMoving)
	f.sendCommand(f.buildCommand(13, true))
	f.advanceTime(2 * time.Second)
	f.expectResult(13, fieldpb.Result_RESULT_EXPIRED, true)
}

func TestRequestRefusedAsBusyExpires(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, true))
	f.changeReading(func(r *switchio.Reading) { r.Moving = true })
	f.changeReading(func(r *switchio.Reading) { r.Moving = false })
	f.expectResult(10, fieldpb.Result_RESULT_RUNNING, true)
	f.advanceTime(2 * time.Second)
	f.expectResult(10, fieldpb.Result_RESULT_EXPIRED, false)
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
	if _, err := f.createController(); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("a record of version 2 gave the error %v", err)
	}
	f.store.record, f.address = intact, f.address+1
	if _, err := f.createController(); err == nil || !strings.Contains(err.Error(), "belongs to controller 0") {
		t.Errorf("another controller's record gave the error %v", err)
	}
}

// FuzzPayloads passes arbitrary authenticated payloads to the decoders and
// handlers. No input may panic, stall the timers, or close a live switch.
func FuzzPayloads(f *testing.F) {
	downlink, _ := (&fieldpb.Downlink{
		Clock: 1, WitnessTerm: 2, Poll: true, Command: &fieldpb.Command{Epoch: 3, Boot: 1, Close: true},
		Grant: &fieldpb.Grant{Version: 9, HeartbeatMs: 500, To: &fieldpb.GrantSide{Segment: 1, Peers: []*fieldpb.Peer{{Address: 40}}}},
	}).MarshalVT()
	report, _ := (&fieldpb.PeerReport{Segment: 1, Dead: true, PassageIn: true, ReplyRequested: true, EchoBoot: 1, EchoReading: 1}).MarshalVT()
	f.Add(downlink, report)
	f.Fuzz(func(t *testing.T, downlinkPayload, reportPayload []byte) {
		tie, peer := createFixture(t, 0, false), createFixture(t, 1, true)
		grantSegment(tie, peer)
		var downlink fieldpb.Downlink
		if downlink.UnmarshalVT(downlinkPayload) == nil {
			tie.sendRawDownlink(0, &downlink)
		}
		var report fieldpb.PeerReport
		if report.UnmarshalVT(reportPayload) == nil {
			datagram, _ := peer.endpoint.SealPeerReport(tie.address, &report)
			tie.deliverDatagram(datagram.Data)
		}
		tie.advanceTime(3 * time.Second)
		tie.expectRequestCount(0)
	})
}

func TestCloseWithoutSupplyIsReported(t *testing.T) {
	f := createTie(t)
	f.sendCommand(f.buildCommand(10, true))
	f.expectRequestCount(1)
	f.answerRequest(switchio.OutcomeDead)
	f.expectResult(10, fieldpb.Result_RESULT_DEAD, false)
}

func TestWitnessIsFlaggedAsSavedOnlyOnceOnDisk(t *testing.T) {
	f := createTie(t)
	for _, isFull := range []bool{true, false} {
		f.store.isFull = isFull
		f.sendDownlink(&fieldpb.Downlink{WitnessIndex: 40, Poll: true, SaveWitness: true})
		if isSaved := hasFlag(f.pollStatus(), fieldpb.Flag_FLAG_WITNESS_SAVED); isSaved == isFull {
			t.Errorf("with a full disk %t, the witness is flagged as saved %t", isFull, isSaved)
		}
	}
}
