package history

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// buildReport returns the report of a period that is given in seconds from originMS.
func (f fixture) buildReport(fromS, toS int64) *report.Report {
	built, _, err := f.BuildReport(f.Context(), time.UnixMilli(originMS+1000*fromS), time.UnixMilli(originMS+1000*toS),
		time.Now())
	check(f, err)
	return built
}

func newWriteEntry(caller string, wallMS int64) *statepb.Entry {
	return &statepb.Entry{WallMs: wallMS, Receipts: []*statepb.Receipt{{Caller: caller, Action: "SetClosingStopped"}}}
}

func TestUnsecuredEntryIsAGapUntilItIsSecured(t *testing.T) {
	f, log := createRecorder(t, 0), buildStories(1)
	f.applyEntries(log[:2], 0)
	f.ObserveEntry(f.Model, 3, f.encodeEntry(log[2]))
	check(t, f.saveEvents())
	view, err := f.OpenView(t.Context(), 3)
	check(t, err)
	const applied = "3 restoration plan 2 applied"
	if len(view.Gaps) != 1 || view.Gaps[0].FirstVersion != 3 || slices.Contains(f.listTexts(""), applied) {
		t.Errorf("the gaps are %v and the events %q, expected a gap for entry 3", view.Gaps, f.listTexts(""))
	}
	f.ObserveProgress(replica.Progress{PublishableIndex: 3, AppliedTerm: 1})
	if check(t, f.saveEvents()); !slices.Contains(f.listTexts(""), applied) {
		t.Errorf("the events are %q, expected %q", f.listTexts(""), applied)
	}
}

func TestEventsOfLostEntriesGiveWayToTheSurvivingLog(t *testing.T) {
	lost := buildStories(2)
	surviving := append(slices.Clone(lost[:2]), newWriteEntry("bob", originMS+5000))
	surviving = append(surviving, slices.Repeat([]*statepb.Entry{{WallMs: originMS + 6000}}, len(lost))...)
	progress := replica.Progress{PublishableIndex: uint64(len(surviving)), AppliedTerm: 1 << 20, Skips: []replication.Skip{{LastTerm: 1, LastIndex: 2, NextTerm: 1 << 20}}}
	intact, stale, config := createRecorder(t, 1), createRecorder(t, 2), newMemoryConfig()
	for i, entry := range surviving {
		intact.ObserveEntry(intact.Model, uint64(i+1), intact.encodeEntry(entry))
	}
	intact.ObserveProgress(progress)
	check(t, intact.saveEvents())
	stale.applyEntries(lost, 0)
	diverged := openRecorder(t, config, 0)
	diverged.applyEntries(lost, 0)
	diverged.Store.close()

	rejoined := openRecorder(t, config, 0)
	rejoined.ObserveSnapshot(rejoined.Model, progress.PublishableIndex, rejoined.encodeEntry(&statepb.Entry{WallMs: originMS + 6000}))
	rejoined.ObserveProgress(progress)
	check(t, rejoined.saveEvents())
	for index, peer := range []fixture{stale, intact} {
		var requester *filler
		server := &filler{
			Recorder: peer.Recorder,
			send:     func(_ int, data []byte) { requester.handleMessage(peerMessage{index + 1, data}) },
		}
		requester = &filler{Recorder: rejoined.Recorder, send: func(_ int, data []byte) { server.handleMessage(peerMessage{0, data}) }}
		requester.requestGaps()
	}
	for _, topic := range []Topic{"", WritesTopic} {
		expectTexts(t, rejoined.listTexts(topic), intact.listTexts(topic))
	}
}

func TestGapOfARestoreLastsUntilTheClusterResumes(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries(buildStories(1), 0)
	f.ObserveSnapshot(f.Model, 1000, f.encodeEntry(&statepb.Entry{WallMs: originMS + 600_000, Policy: &statepb.Policy{Restored: true}}))
	f.ObserveEntry(f.Model, 1001, nil)
	f.ObserveProgress(replica.Progress{PublishableIndex: 1001, AppliedTerm: 1})
	check(t, f.saveEvents())
	f.publishEntry(1002, &statepb.Entry{WallMs: originMS + 900_000})
	check(t, f.saveEvents())
	if lost, later := f.buildReport(700, 800), f.buildReport(901, 1000); !lost.IsIncomplete || later.IsIncomplete {
		t.Errorf("IsIncomplete is %v for the lost period and %v for a later one, expected true and false", lost.IsIncomplete, later.IsIncomplete)
	}
}

func TestModelChangeKeepsThePast(t *testing.T) {
	for name, c := range map[string]struct {
		replacements    []string
		successor       string
		expectedMinutes float64
	}{
		"the dead segment is removed":         {[]string{`, {"id": "c", "customers": 70}`, "", `, {"id": "s2", "from": "b", "to": "c"}`, ""}, "", 70 * 6},
		"it is renamed, and loses customers":  {[]string{`"c"`, `"d"`, "70", "7"}, "d", 70*6 + 7*4},
		"only a live segment gains customers": {[]string{"20", "920"}, "c", 70 * 10},
	} {
		f := createRecorder(t, 0)
		f.applyEntries(buildStories(1)[:3], 0)
		before := f.buildReport(0, 120)
		next, err := grid.Parse("next", []byte(strings.NewReplacer(c.replacements...).Replace(networkText)))
		check(t, err)
		change := &statepb.Entry{WallMs: originMS + 360_000, Model: &statepb.Model{}, Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 4}}}
		repair := &statepb.Entry{WallMs: originMS + 600_000}
		if c.successor != "" {
			index := int32(next.GetSegmentOfBus(c.successor))
			change.Segments = []*statepb.Segment{{Index: index, Dead: true, Incident: 1, DeadSinceWallMs: originMS, Condition: statepb.Condition_CONDITION_SUSPECT}}
			repair.Segments = []*statepb.Segment{{Index: index}}
		}
		f.Model = next
		f.publishEntry(4, change)
		f.publishEntry(5, repair)
		check(t, f.saveEvents())
		if after := f.buildReport(0, 120); after.Totals != before.Totals || after.SAIFI != before.SAIFI || after.MAIFI != before.MAIFI || after.CustomerCount != 100 {
			t.Errorf("%s: a past period has %+v and SAIFI %v, expected %+v and %v", name, after.Totals, after.SAIFI, before.Totals, before.SAIFI)
		}
		if whole := f.buildReport(0, 1000); math.Abs(whole.SustainedMinutes-c.expectedMinutes) > 1e-9 || whole.SustainedCustomers != 70 || whole.SAIFI != 0.7 {
			t.Errorf("%s: the whole has %+v and SAIFI %v, expected %v sustained minutes of 70 customers, and 0.7", name, whole.Totals, whole.SAIFI, c.expectedMinutes)
		}
	}
}

func TestTagThatLosesItsConfirmationIsNotPlacedAgain(t *testing.T) {
	var log []*statepb.Entry
	for _, isConfirmed := range []bool{false, true, false} {
		log = append(log, &statepb.Entry{Tags: []*statepb.Tag{{Id: 1, Bus: grid.None, Holder: "ann", Confirmed: isConfirmed}}})
	}
	f := createRecorder(t, 0)
	f.applyEntries(log, 0)
	expectTexts(t, f.listTexts(""), []string{"1 tag 1 of ann on cb placed", "2 tag 1 of ann on cb confirmed", "3 tag 1 of ann on cb must be confirmed again"})
}

func TestLongRequestIsAuditedWithItsStart(t *testing.T) {
	request := `{"bus":"c","more_buses":["` + strings.Repeat(`€`, 1000) + `"],"return_to_normal":true}`
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{Receipts: []*statepb.Receipt{{Action: "ReportRepair", Request: `{"sha256":"00"}`, LongRequest: strings.Replace(request, "€", "b€", 1)}}}}, 0)
	event := &fenmarkv1.Event{}
	check(t, f.scanBackward(GetFeederTopic("f"), func(found *fenmarkv1.Event) bool { event = found; return false }))
	if size := len(event.Request); size < 1998 || size > 2000 || !utf8.ValidString(event.Request) || !strings.HasSuffix(event.Text, "return to normal") {
		t.Errorf("the event is %v, expected 2,000 bytes of the request, and its return to normal", event)
	}
}

func TestDamagedEventSendsTheClientElsewhereAndIsCopiedAgain(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries(buildStories(1), 0)
	check(t, f.Store.database.pebble.Set(encodeKey(eventPrefix, 2, 0), []byte("damaged"), nil))
	if err := f.scanAll(); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the error is %v, expected the code unavailable", err)
	}
	f.Store.openIfDue()
	if check(t, f.saveEvents()); len(f.Store.ListGaps()) != 1 {
		t.Errorf("the gaps are %v, expected one for the whole log", f.Store.ListGaps())
	}
}

func TestEntryThatCannotBeDerivedIsAGap(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{OutageCorrections: []*statepb.OutageCorrection{{Segment: 99}}}, newWriteEntry("ann", originMS)}, 0)
	if gaps := f.Store.ListGaps(); len(gaps) != 1 || gaps[0].LastVersion != 1 || len(f.listTexts("")) != 1 {
		t.Errorf("the gaps are %v and the events %q, expected a gap for entry 1, and the write", gaps, f.listTexts(""))
	}
}

func TestWithdrawalOfAReturnIsAuditedAsOne(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{Receipts: []*statepb.Receipt{{Caller: "ann", Action: "ReturnToNormal", Request: `{"feeder":"f","withdraw":true}`}}}}, 0)
	expectTexts(t, f.listTexts(""), []string{"1 ann withdrew the request to return feeder f to normal"})
}

func TestInferredOpenHasNoPurpose(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{{Switches: []*statepb.Switch{{Index: 1, Inferred: &statepb.Sighting{LogTimeMs: 1}}}}}, 0)
	expectTexts(t, f.listTexts(""), []string{"1 s1 opened without a command"})
}

func TestCloseReportedAfterItsSupplyKeepsItsIncident(t *testing.T) {
	f, log := createRecorder(t, 0), buildStories(1)[:3]
	log[1].Plans[0].Incident, log[1].Plans[0].FeederId = 1, "f"
	supply := &statepb.Entry{WallMs: log[2].WallMs, Segments: log[2].Segments}
	log[2].Segments = nil
	f.applyEntries(slices.Insert(log, 2, supply), 0)
	if texts := f.listTexts(GetIncidentTopic(1)); !slices.Contains(texts, "4 cb closed under plan 2") {
		t.Errorf("incident 1 has the events %q, expected the close of cb", texts)
	}
}

func TestInterruptionLoggedAfterAModelChangeStaysWhole(t *testing.T) {
	for name, late := range map[string]*statepb.Entry{
		"a late loss":  {Segments: []*statepb.Segment{{Index: 2, Dead: true, Incident: 5, DeadSinceWallMs: originMS + 300_000}, {Index: 2}}},
		"a correction": {OutageCorrections: []*statepb.OutageCorrection{{Segment: 2, Incident: 5, StartWallMs: originMS + 300_000, EndWallMs: originMS + 420_000}}},
	} {
		f := createRecorder(t, 0)
		f.applyEntries(buildStories(1)[:3], 0)
		next, err := grid.Parse("next", []byte(strings.Replace(networkText, "10", "11", 1)))
		check(t, err)
		f.Model, late.WallMs = next, originMS+420_000
		f.publishEntry(4, &statepb.Entry{WallMs: originMS + 360_000, Model: &statepb.Model{}, Receipts: []*statepb.Receipt{{Action: "ChangeModel", Version: 4}},
			Segments: []*statepb.Segment{{Index: 3, Dead: true, Incident: 1, DeadSinceWallMs: originMS}}})
		f.publishEntry(5, late)
		check(t, f.saveEvents())
		if built := f.buildReport(240, 480); built.MomentaryCustomers != 20 || math.Abs(built.CustomerMinutes-(70*4+20*2)) > 1e-9 {
			t.Errorf("%s: the totals are %+v, expected 20 momentary customers and 320 minutes", name, built.Totals)
		}
	}
}

// An earlier release stored none of the skips of a restore, in the database or in the identity of a stream.
func TestRestoredHistoryWithoutItsSkipsKeepsEveryEvent(t *testing.T) {
	const resumedIndex, resumedTerm = 1000, 1 << 40
	f := createRecorder(t, 0)
	f.applyEntries(buildStories(1), 0)
	restore := replication.Skip{LastTerm: 1, LastIndex: f.Store.GetLastVersion(), NextTerm: resumedTerm}
	f.ObserveSnapshot(f.Model, resumedIndex, f.encodeEntry(&statepb.Entry{WallMs: originMS + 600_000}))
	f.publishEntry(resumedIndex+1, newWriteEntry("bob", originMS+900_000))
	check(t, f.saveEvents())
	cursor, expected := f.OpenOwnCursor(resumedIndex+1), f.listTexts("")

	resumption := replication.Resumption{Index: resumedIndex, Skips: []replication.Skip{restore}}
	takeover := replication.Skip{LastTerm: resumedTerm, LastIndex: resumedIndex + 1, NextTerm: 2 * resumedTerm}
	for _, progress := range []replica.Progress{
		{AppliedTerm: resumedTerm, Skips: resumption.Skips, Resumption: resumption},
		{AppliedTerm: takeover.NextTerm, Skips: []replication.Skip{restore, takeover}},
	} {
		progress.PublishableIndex = resumedIndex + 1
		f.ObserveProgress(progress)
		check(t, f.saveEvents())
		expectTexts(t, f.listTexts(""), expected)
		expectTexts(t, f.readToEnd(cursor), nil)
	}
}

func TestUnsavedEventsOfEverySegmentAreKept(t *testing.T) {
	f := createRecorder(t, 0)
	f.unsaved = []Batch{{Events: make([]*fenmarkv1.Event, minUnsavedLimit+len(f.Model.Segments))}}
	if f.ReadState(f.limitUnsaved); len(f.unsaved) == 0 {
		t.Error("the batch is dropped, expected a limit above one event for each segment")
	}
}
