package history

import (
	"expvar"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

var (
	check  = clustertest.Check
	logger = slog.New(slog.DiscardHandler)
)

// Segments 1 to 3 are a, b and c, in a line behind switches 0 to 2.
const networkText = `{"format": "fenmark-network/1",
	"sources": [{"id": "t", "bus": "sub", "kv": 12.47}], "feeders": [{"id": "f", "breaker": "cb"}],
	"buses": [{"id": "sub"}, {"id": "a", "customers": 10}, {"id": "b", "customers": 20}, {"id": "c", "customers": 70}],
	"switches": [{"id": "cb", "kind": "breaker", "from": "sub", "to": "a"}, {"id": "s1", "from": "a", "to": "b"}, {"id": "s2", "from": "b", "to": "c"}]}`

const originMS = 1_700_000_000_000

// buildStory returns a trip, the isolation of c, the return of a and b after 1 s, and the repair of c after 10 minutes.
func buildStory(incident uint64, startMS int64) []*statepb.Entry {
	newDead := func(index int32, condition statepb.Condition) *statepb.Segment {
		return &statepb.Segment{Index: index, Dead: true, Incident: incident, DeadSinceWallMs: startMS, Condition: condition}
	}
	newPlan := func(planState statepb.PlanState) []*statepb.Plan {
		return []*statepb.Plan{{Id: incident + 1, State: planState, Purpose: statepb.Purpose_PURPOSE_RESTORATION, Steps: []*statepb.Step{{Close: true}}}}
	}
	return []*statepb.Entry{
		{WallMs: startMS, Switches: []*statepb.Switch{{Tripped: true}},
			Segments: []*statepb.Segment{newDead(1, 0), newDead(2, 0), newDead(3, 0), newDead(3, statepb.Condition_CONDITION_SUSPECT)}},
		{WallMs: startMS + 200, Plans: newPlan(statepb.PlanState_PLAN_STATE_RUNNING),
			Switches: []*statepb.Switch{{Index: 2}, {Tripped: true, Pending: &statepb.Command{Close: true, Plan: incident + 1}}}},
		{WallMs: startMS + 1000, Plans: newPlan(statepb.PlanState_PLAN_STATE_APPLIED),
			Switches: []*statepb.Switch{{Closed: true}}, Segments: []*statepb.Segment{{Index: 1}, {Index: 2}}},
		{WallMs: startMS + 600_000, Receipts: []*statepb.Receipt{{Caller: "ann", Action: "ReportRepair", Request: `{"bus":"c"}`, Reason: "done"}},
			Switches: []*statepb.Switch{{Index: 2, Closed: true}}, Segments: []*statepb.Segment{{Index: 3}}},
	}
}

func buildStories(count int) (entries []*statepb.Entry) {
	for i := range count {
		entries = append(entries, buildStory(uint64(1+2*i), originMS+int64(i)*700_000)...)
	}
	return entries
}

type fixture struct {
	*testing.T
	*Recorder
}

func newFixture(t *testing.T, config StoreConfig, index int) fixture {
	model, err := grid.Parse("network", []byte(networkText))
	check(t, err)
	config.Logger = logger
	listPeers := func() []int { return []int{(index + 1) % 3, (index + 2) % 3} }
	return fixture{t, NewRecorder(Config{
		Store: NewStore(config), Model: model, ListPeers: listPeers, Counters: new(expvar.Map), Logger: logger,
	})}
}

// openRecorder returns a recorder with an open store, which the test itself writes to.
func openRecorder(t *testing.T, config StoreConfig, index int) fixture {
	f := newFixture(t, config, index)
	f.Store.openIfDue()
	check(t, f.Store.GetProblem())
	t.Cleanup(f.Store.close)
	return f
}

func createRecorder(t *testing.T, index int) fixture {
	return openRecorder(t, newMemoryConfig(), index)
}

func (f fixture) encodeEntry(entry *statepb.Entry) []byte {
	entry.Format = state.Format
	data, err := entry.MarshalVT()
	check(f, err)
	return data
}

func (f fixture) publishEntry(version uint64, entry *statepb.Entry) {
	f.ObserveEntry(f.Model, version, f.encodeEntry(entry))
	f.ObserveProgress(replica.Progress{PublishableIndex: version, AppliedTerm: 1})
}

func (f fixture) scanBackward(topic Topic, visit func(*fenmarkv1.Event) bool) error {
	view, err := f.OpenView(f.Context(), 0)
	if err != nil {
		return err
	}
	return view.ScanBackward(topic, math.MaxUint64, visit)
}

// applyEntries applies the part of the log above the version after.
func (f fixture) applyEntries(log []*statepb.Entry, after int) {
	for i := after; i < len(log); i++ {
		f.publishEntry(uint64(i+1), log[i])
	}
	check(f, f.saveEvents())
}

func (f fixture) installSnapshot(log []*statepb.Entry) {
	current := state.New(f.Model, 0)
	for _, entry := range log {
		current.Apply(0, entry)
	}
	f.ObserveSnapshot(f.Model, uint64(len(log)), f.encodeEntry(current.Snapshot()))
	f.ObserveProgress(replica.Progress{PublishableIndex: uint64(len(log)), AppliedTerm: 1})
}

func (f fixture) listTexts(topic Topic) (texts []string) {
	check(f, f.scanBackward(topic, func(event *fenmarkv1.Event) bool {
		texts = append(texts, fmt.Sprint(event.Version, " ", event.Text))
		return true
	}))
	slices.Reverse(texts)
	return texts
}

func expectTexts(t *testing.T, actual, expected []string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("the events are\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func TestTimelineAndAuditLog(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries(buildStories(2), 0)
	expectTexts(t, f.listTexts(GetIncidentTopic(1)), []string{
		"1 cb tripped", "1 a lost supply (10 customers)", "1 b lost supply (20 customers)", "1 c lost supply (70 customers)", "1 the indications locate a fault in c",
		"2 s2 opened without a command, to isolate a fault", "2 restoration plan 2 running: close cb",
		"3 cb closed under plan 2", "3 a has supply again after 1.0 s (10 customers)", "3 b has supply again after 1.0 s (20 customers)", "3 restoration plan 2 applied",
		"4 ann reported segment c repaired", "4 s2 closed without a command", "4 c has supply again after 600.0 s (70 customers)",
	})
	expectTexts(t, f.listTexts(WritesTopic), []string{"4 ann reported segment c repaired", "8 ann reported segment c repaired"})
}

func TestReplayAfterARestartStoresNothingTwice(t *testing.T) {
	log, config := buildStories(3), newMemoryConfig()
	reference, first := createRecorder(t, 0), openRecorder(t, config, 0)
	reference.applyEntries(log, 0)
	first.applyEntries(log[:9], 0)
	first.Store.close()
	second := openRecorder(t, config, 0)
	second.installSnapshot(log[:6])
	second.applyEntries(log, 6)
	expectTexts(t, second.listTexts(""), reference.listTexts(""))
	if gaps := second.Store.ListGaps(); len(gaps) > 0 {
		t.Errorf("gaps are %v, expected none", gaps)
	}
}

func TestGapIsReportedAndThenFilledFromTwoPeers(t *testing.T) {
	log := buildStories(300) // The gap needs several replies.
	reference, group := createRecorder(t, 0), []fixture{createRecorder(t, 0), createRecorder(t, 1), createRecorder(t, 2)}
	reference.applyEntries(log, 0)
	group[0].applyEntries(log[:2], 0)
	group[0].installSnapshot(log[:1101])
	group[0].applyEntries(log, 1101)
	group[1].applyEntries(log[:700], 0)
	group[2].installSnapshot(log[:601])
	group[2].applyEntries(log, 601)
	from, to := time.UnixMilli(originMS), time.UnixMilli(log[len(log)-1].WallMs)
	partial, gaps, err := group[0].BuildReport(t.Context(), from, to, time.Now())
	check(t, err)
	if len(gaps) != 1 || gaps[0].FirstVersion != 3 || gaps[0].LastVersion != 1101 || !partial.IsIncomplete {
		t.Fatalf("gaps are %v and IsIncomplete is %v, expected versions 3 to 1101 and true", gaps, partial.IsIncomplete)
	}
	ctx := t.Context()
	for index, member := range group {
		done := make(chan struct{})
		t.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			member.Recorder.Run(ctx, func(to int, data []byte) { group[to].HandlePeerMessage(index, data) })
		}()
	}
	clustertest.WaitUntil(t, "the gap is filled", func() bool { return len(group[0].Store.ListGaps()) == 0 })
	expectTexts(t, group[0].listTexts(GetFeederTopic("f")), reference.listTexts(""))
	whole, _, err := group[0].BuildReport(t.Context(), from, to, time.Now())
	check(t, err)
	if whole.IsIncomplete || math.Abs(whole.SAIDI-300*7) > 1e-6 || math.Abs(whole.MAIFI-300*0.3) > 1e-6 {
		t.Errorf("IsIncomplete, SAIDI and MAIFI are %v, %v and %v, expected false, 2100 and 90", whole.IsIncomplete, whole.SAIDI, whole.MAIFI)
	}
}

func TestExpiredEventsAreDeletedAndNotCopiedAgain(t *testing.T) {
	log, reference, f := buildStories(300), createRecorder(t, 1), createRecorder(t, 0)
	reference.applyEntries(log, 0)
	f.applyEntries(log, 0)
	check(t, f.pruneEvents())
	expectTexts(t, f.listTexts(""), reference.listTexts(""))

	f.Retention = 650 * time.Second // This keeps the last story.
	for range 3 {                   // One call deletes only a part.
		check(t, f.pruneEvents())
	}
	all := reference.listTexts("")
	for _, topic := range []Topic{"", GetFeederTopic("f")} {
		expectTexts(t, f.listTexts(topic), all[len(all)-len(all)/300:])
	}
	(&filler{Recorder: f.Recorder, send: func(int, []byte) { t.Error("expired events were requested") }}).requestGaps()
	end := time.UnixMilli(log[len(log)-1].WallMs)
	for from, expected := range map[time.Time]bool{time.UnixMilli(originMS): true, end.Add(-f.Retention): false} {
		if built, _, err := f.BuildReport(t.Context(), from, end, time.Now()); err != nil || built.IsIncomplete != expected {
			t.Errorf("from %v, IsIncomplete is %v with error %v, expected %v", from, built.IsIncomplete, err, expected)
		}
	}

	// A replacement copies what is left, and then has no gap to report.
	replacement := createRecorder(t, 2)
	replacement.Retention = f.Retention
	replacement.installSnapshot(log)
	replacement.applyEntries(append(log, &statepb.Entry{WallMs: end.UnixMilli()}), len(log))
	var requester *filler
	server := &filler{Recorder: f.Recorder, send: func(_ int, data []byte) { requester.handleMessage(peerMessage{0, data}) }}
	requester = &filler{Recorder: replacement.Recorder, send: func(_ int, data []byte) { server.handleMessage(peerMessage{2, data}) }}
	requester.requestGaps()
	expectTexts(t, replacement.listTexts(""), f.listTexts(""))
	if gaps := replacement.ListRetainedGaps(); len(gaps) > 0 {
		t.Errorf("the replacement's gaps are %v, expected none", gaps)
	}
}

func TestModelChangeIsAuditedOnceAndLeavesNoGap(t *testing.T) {
	f := createRecorder(t, 0)
	log := append(buildStories(1)[:3], &statepb.Entry{
		WallMs: originMS + 2000, Model: &statepb.Model{}, Segments: []*statepb.Segment{{Index: 3, Dead: true, Incident: 1}},
		Receipts: []*statepb.Receipt{{Caller: "ann", Action: "SetMode", Version: 2}, {Caller: "bob", Action: "ChangeModel", Version: 4}},
	})
	f.applyEntries(log, 0)
	expectTexts(t, f.listTexts(WritesTopic), []string{"4 bob changed the network model"})
	trend := f.GetTrend(time.UnixMilli(originMS + 2*trendIntervalMS))
	if gaps := f.Store.ListGaps(); len(gaps) > 0 || !slices.Equal(trend.CustomersOut, []int32{100, 70, 70}) {
		t.Errorf("gaps are %v and the trend is %v, expected none and [100 70 70]", gaps, trend.CustomersOut)
	}
}
