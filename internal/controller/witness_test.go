package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

const firstTerm, laterTerm, forgottenTerm = 2, 600_000, 900_000

// sendInTerm sends m from the leader of term, which has read a witness of readTerm.
// It returns the term of the witness afterwards.
func (f *fixture) sendInTerm(readTerm, term uint64, m *fieldlink.Downlink) uint64 {
	m.Clock, m.Stamp, m.WitnessTerm, m.WitnessIndex, m.SaveWitness = uint32(term), f.now, term, 40, true
	m.SkippedTermCount = fieldlink.CountSkippedTerms(readTerm, term)
	f.sendRawDownlink(0, m)
	f.advanceTime(2 * f.pacing.ReplyGap)
	return f.durable.witnessTerm
}

// createSkippedFixture has the witness skip to laterTerm. staleAnswer acknowledges the last status before that.
func createSkippedFixture(t *testing.T) (f *fixture, staleAnswer *fieldlink.Downlink) {
	f = createFixture(t, 0, true)
	f.pollStatus()
	staleAnswer = f.buildAnswer()
	if term := f.sendInTerm(firstTerm, laterTerm, f.buildAnswer()); term != laterTerm {
		t.Fatalf("the witness has term %d after an informed skip, expected %d", term, laterTerm)
	}
	return f, staleAnswer
}

// rebootMachine restarts the cabinet's clock, and lets it pass its earlier readings.
func (f *fixture) rebootMachine() {
	uptime := f.now
	f.now = time.Millisecond
	f.reading.Cabinet++
	f.rebootController()
	f.advanceTime(uptime + 10*time.Second)
}

func TestSkipReplacesOnlyAWitnessThatItsLeaderHasRead(t *testing.T) {
	for _, reboot := range []func(*fixture){func(*fixture) {}, (*fixture).rebootController, (*fixture).rebootMachine} {
		for _, staleTerm := range []uint64{forgottenTerm, laterTerm + 3, laterTerm + 1} {
			f, staleAnswer := createSkippedFixture(t)
			reboot(f)
			staleAnswer.Command = fieldlink.Command{Epoch: 7, Boot: f.boot, Time: f.now}
			staleAnswer.Grant = &fieldpb.Grant{Version: 7, ReportsIsolation: true}
			for _, m := range []*fieldlink.Downlink{staleAnswer, {Poll: true}} {
				f.statuses = nil
				if f.sendInTerm(firstTerm, staleTerm, m) != laterTerm || f.durable.grant.GetVersion() != 0 {
					t.Fatalf("the state is %+v, expected term %d and no grant", f.durable, laterTerm)
				}
				if len(f.statuses) == 0 || f.stored.WitnessTerm != laterTerm {
					t.Fatalf("the replies are %+v, expected one with term %d", f.statuses, laterTerm)
				}
			}
			f.expectRequestCount(0)
			if term := f.sendInTerm(laterTerm, staleTerm, f.buildAnswer()); term != staleTerm {
				t.Errorf("the witness has term %d after its reply was read, expected %d", term, staleTerm)
			}
		}
	}
}

func TestSkipReplacesOnlyAnIndexThatItsLeaderHasRead(t *testing.T) {
	f := createFixture(t, 0, true)
	f.pollStatus()
	staleAnswer := f.buildAnswer()
	f.sendDownlink(&fieldlink.Downlink{WitnessIndex: f.durable.witnessIndex + 1})
	if staleAnswer.Poll = true; f.sendInTerm(firstTerm, laterTerm, staleAnswer) != firstTerm {
		t.Fatalf("the state is %+v, expected term %d", f.durable, firstTerm)
	}
	if term := f.sendInTerm(firstTerm, laterTerm, f.buildAnswer()); term != laterTerm {
		t.Errorf("the witness has term %d after its reply was read, expected %d", term, laterTerm)
	}
}

func TestOrdinaryElectionNeedsNoAcknowledgement(t *testing.T) {
	f, _ := createSkippedFixture(t)
	if term := f.sendInTerm(laterTerm, laterTerm+1, &fieldlink.Downlink{}); term != laterTerm+1 {
		t.Errorf("the witness has term %d, expected %d", term, laterTerm+1)
	}
}

func TestRemovedControllerTakesAnEmptyGrantAcrossASkip(t *testing.T) {
	f, _ := createSkippedFixture(t)
	f.sendInTerm(0, forgottenTerm, &fieldlink.Downlink{Poll: true, Grant: &fieldpb.Grant{Version: 7}})
	f.changeReading(func(*switchio.Reading) {})
	f.sendInTerm(0, forgottenTerm, &fieldlink.Downlink{Poll: true, Grant: &fieldpb.Grant{Version: 7}})
	if f.stored.GrantVersion != 7 || f.stored.WitnessTerm != laterTerm {
		t.Errorf("the status is %+v, expected grant version 7 and term %d", f.stored, laterTerm)
	}
	// The replicas answer each report of a removed controller with this message, so a reply would start a loop.
	f.sendInTerm(0, forgottenTerm, &fieldlink.Downlink{Grant: &fieldpb.Grant{Version: 7}})
	if count := len(f.statuses); f.statuses[count-1].at >= f.now-2*f.pacing.ReplyGap {
		t.Errorf("the repeated grant got the reply %+v, expected none", f.statuses[count-1])
	}
}

func TestWitnessKeepsItsHistoryWithinATerm(t *testing.T) {
	const history, otherHistory = 0x1111_2222_3333_4445, 0x5555_6666_7777_8889
	f, _ := createSkippedFixture(t)
	f.sendInTerm(laterTerm, laterTerm, &fieldlink.Downlink{Poll: true, WitnessHistory: history})
	f.rebootController()
	f.sendInTerm(firstTerm, laterTerm, &fieldlink.Downlink{
		Poll: true, WitnessHistory: otherHistory, Grant: &fieldpb.Grant{Version: 7, ReportsIsolation: true},
	})
	if f.stored.WitnessHistory != history || !f.stored.KnowsHistories || f.durable.grant.GetVersion() != 0 {
		t.Fatalf("the status is %+v, expected history %x and no grant", f.stored, uint64(history))
	}
	answer := f.buildAnswer()
	answer.Poll, answer.WitnessHistory = true, otherHistory
	f.sendInTerm(laterTerm, laterTerm+1, answer)
	if f.stored.WitnessHistory != otherHistory {
		t.Errorf("the history is %x in the next term, expected %x", f.stored.WitnessHistory, uint64(otherHistory))
	}
}
