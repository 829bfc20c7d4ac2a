package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestCleanTraceGivesEveryMeasure(t *testing.T) {
	s := story{script: restoration + "20 query sA1=open sA3=unknown" + "\n" + repeatQuery(30, 38, "sA1=open") + "40 query refused\n90 reports 7\n90 reports 5\n90 processes 9"}.audit(t)
	if len(s.Violations) != 0 {
		t.Errorf("unexpected violations: %v", s.Violations)
	}
	if expected := (Distribution{Count: 3, P50: 1, P99: 1, Max: 1}); s.RestoreS != expected || s.OutageS != expected {
		t.Errorf("restore_s = %+v and outage_s = %+v, expected %+v", s.RestoreS, s.OutageS, expected)
	}
	if expected := (Distribution{Count: 1, P50: 0.4, P99: 0.4, Max: 0.4}); s.IsolateS != expected || s.IsolateLocatedS != expected {
		t.Errorf("isolate_s = %+v and isolate_located_s = %+v, expected %+v", s.IsolateS, s.IsolateLocatedS, expected)
	}
	counts := []int{s.Faults, s.Reports, s.ProcessCount, s.SwitchOperations, s.Queries, s.QueriesRefused}
	if expected := []int{1, 12, 9, 5, 40, 1}; !slices.Equal(counts, expected) {
		t.Errorf("counts = %v, expected %v", counts, expected)
	}
	expectNear(t, "restored_kw", s.RestoredKW, 3000)
	expectNear(t, "unrestored_kw", s.UnrestoredKW, 0)
	expectNear(t, "customer_minutes_interrupted", s.CustomerMinutesInterrupted, 0.8+89.9+1+1)
	expectNear(t, "unknown_share", s.UnknownShare, 1.0/40)
	expectNear(t, "query_s.p99", s.QueryS.P99, 0.01)
	expected := OutageSample{Segment: "a1", KW: 1000, FaultBus: "a2", FaultT: 10, LossT: 10.1, Switch: "cbA",
		Plan: "auto5", CommandT: 10.5, EndT: 10.9, RestoreS: 0.8, RestoreFromLockoutS: 0.8}
	if s.OutageSamples[0] != expected {
		t.Errorf("first sample = %+v, expected %+v", s.OutageSamples[0], expected)
	}
}

// Each case loses segment a3 at t=10.1, and never restores it unless its script does.
func TestBlockedTimeIsSubtracted(t *testing.T) {
	const noSample = -1
	const twoReplicasFail = isolation + "20 failure_start 0 0 1\n40 failure_end 0 0 1\n"
	const tieOpenedByHand = "1 manual tieB closed\n2 manual tieB open" + isolation
	const recloserTrip = "1 failure_start 0\n10 fault c1\n10.02 fault a1\n10.08 trip tieC\n"
	recloserToC1 := []string{`"to": "c1"}`, `"to": "c1", "normally_open": true}`, `"from": "c1", "to": "a4", "normally_open": true`, `"kind": "recloser", "from": "a4", "to": "c1"`}
	const faultInLoop = "1 failure_start 0\n1 manual tieB closed\n10 fault b1\n10.09 trip cbA\n10.1 trip cbB"
	radioDown := func(id string) string { return failSwitch("radio_down", id) }
	cases := []struct {
		name     string
		restoreS float64
		story
	}{
		{"never blocked", 89.9, story{script: isolation}},
		{"no majority", 69.9, story{events: killReplicas("kept"), script: isolation + "20 failure_start 0 0 1\n40 failure_end 0 0 1"}},
		{"empty disks never count without a majority", 9.9, story{events: killReplicas("empty"), script: isolation + "20 failure_start 0 0 1\n40 failure_end 0 0 1"}},
		{"old disk counts after 5 s", 89.9, story{events: killReplicas("old") + "," + killReplicas("kept"), script: "1 failure_start 0 0\n2 failure_end 0 0\n7 failure_start 1 1" + isolation}},
		{"old disk has not caught up", noSample, story{events: killReplicas("old") + "," + killReplicas("kept"), script: "1 failure_start 0 0\n2 failure_end 0 0\n6.9 failure_start 1 1" + isolation}},
		{"syncs of 500 ms", 89.9, story{events: makeEvent("replica_disk_slow", `"replicas": [0], "sync_ms": 500`), script: twoReplicasFail}},
		{"slower syncs", 69.9, story{events: makeEvent("replica_disk_slow", `"replicas": [0], "sync_ms": 501`), script: twoReplicasFail}},
		{"replica delay of 0.1 s", 89.9, story{events: makeEvent("replica_delay", `"replicas": [0], "delay_s": 0.1`), script: twoReplicasFail}},
		{"longer replica delay", 69.79, story{events: makeEvent("replica_delay", `"replicas": [0], "delay_s": 0.11`), script: twoReplicasFail}},
		{"one replica delayed", 89.9, story{events: makeEvent("replica_delay", `"replicas": [0], "delay_s": 5`), script: isolation + "20 failure_start 0 0"}},
		{"one replica reaches the field", 89.9, story{events: makeEvent("replica_field_down", `"replicas": [0]`), script: twoReplicasFail}},
		{"field loss of 20%", 89.9, story{events: makeEvent("replica_field_down", `"replicas": [0], "loss": 0.2`), script: isolation + "20 failure_start 0 0 1 2"}},
		{"higher field loss", 9.9, story{events: makeEvent("replica_field_down", `"replicas": [0], "loss": 0.21, "direction": "in"`), script: isolation + "20 failure_start 0 0 1 2"}},
		{"only a minority reaches the field", 69.9, story{events: makeEvent("replica_field_down", `"replicas": [0]`) + "," + makeEvent("replica_partition", `"replicas": [2]`), script: twoReplicasFail + "1 failure_start 1 2"}},
		{"tie opened by hand", noSample, story{script: tieOpenedByHand}},
		{"tie opened by hand until its release", 30, story{events: makeOperation(69, `"release_hold", "bus": "a4"`), script: tieOpenedByHand + "70 operator 0"}},
		{"operator's hold ends with the supply of its load", 89.9, story{events: makeOperation(3, `"operate_switch", "switches": ["tieB"], "position": "open"`),
			script: "1 open sA3\n2 close tieB\n3.1 operator 0\n3.5 open tieB\n5 close sA3" + isolation}},
		{"operator holds a dead switch open", 10.4, story{events: makeOperation(20, `"operate_switch", "switches": ["sA3"], "position": "open"`), script: isolation + "20.1 operator 0\n20.5 open sA3"}},
		{"backup has no margin", noSample, story{network: limitFeederB(3050), script: isolation}},
		{"voltage has no margin", noSample, story{network: []string{"0.001", "2.4"}, script: isolation}},
		{"cold load uses the margin", 37.9, story{network: limitFeederB(3093), script: isolation}},
		{"forecast peak passes", 50, story{network: limitFeederB(3300), settings: `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 30, "scale": 1.2}, {"at_s": 50, "scale": 1}]}`, script: isolation}},
		{"cold load on the backup decays", 60, story{network: limitFeederB(4300), settings: `"load": {"cold_load": {"ramp_s": 0, "hold_s": 34}}`, script: "5 open cbB\n6 close cbB" + isolation}},
		{"unforecast load ends", 40, story{network: limitFeederB(3300), events: makeEvent("load_change", `"feeder": "B", "factor": 2`), script: "1 failure_start 0\n60 failure_end 0" + isolation}},
		{"backup is dead", 9.9, story{script: isolation + "20 manual cbB open"}},
		{"tie is inoperable", 70, story{events: radioDown("tieB"), script: "1 failure_start 0\n30 failure_end 0" + isolation}},
		{"tie is local", noSample, story{events: failSwitch("switch_local", "tieB"), script: "1 failure_start 0" + isolation}},
		{"tie has no controller", noSample, story{network: []string{`"rating_a": 800`, `"remote": false`}, script: isolation}},
		{"short uplink delay", 89.9, story{events: makeEvent("radio_delay", `"switches": ["tieB"], "delay_s": 0.4`), script: "1 failure_start 0" + isolation}},
		{"long uplink delay", noSample, story{events: makeEvent("radio_delay", `"switches": ["tieB"], "delay_s": 0.5`), script: "1 failure_start 0" + isolation}},
		{"other tie was inoperable before", 89.9, story{events: radioDown("tieC"), script: "1 failure_start 0" + isolation}},
		{"other tie becomes inoperable and counts as closed", 9.9, story{events: radioDown("tieC"), script: isolation + "20 failure_start 0"}},
		{"closed switch on the path is inoperable", 89.9, story{events: radioDown("sA3"), script: "1 failure_start 0" + isolation}},
		{"boundary switch moved and is inoperable", 9.9, story{events: radioDown("sA2"), script: isolation + "20 failure_start 0"}},
		{"same zone as the fault", 50, story{events: radioDown("sA2"), script: "1 failure_start 0\n10 fault a2\n10.1 trip cbA\n50 failure_end 0"}},
		{"false indicator points here", noSample, story{events: failIndicator("sA2", "false"), script: "1 failure_start 0" + isolation}},
		{"missed indicator points here", noSample, story{events: failIndicator("sA3", "miss"), script: "1 failure_start 0\n10 fault a4\n10.1 trip cbA"}},
		{"indicator missed a trip further out just before", noSample, story{network: recloserToC1, events: failIndicator("sA3", "miss"), script: recloserTrip + "10.1 trip cbA"}},
		{"indicator missed a trip that no switch confuses with the loss", 89.8, story{network: recloserToC1, events: failIndicator("sA3", "miss"), script: recloserTrip + "10.2 trip cbA"}},
		{"correct indicators of a trip further out just before", 89.9, story{network: recloserToC1, events: failIndicator("tieB", "miss"), script: recloserTrip + "10.1 trip cbA"}},
		{"missed indicator of a loop's first trip points here", noSample, story{events: failIndicator("sA3", "miss"), script: faultInLoop}},
		{"correct indicators of a loop's first trip", 89.9, story{events: failIndicator("tieC", "miss"), script: faultInLoop}},
		{"missed indicator points elsewhere", 89.9, story{events: failIndicator("sA1", "miss"), script: "1 failure_start 0" + isolation}},
		{"tag on the path", 69.9, story{events: `{"at_s": 20, "type": "tag", "bus": "a4", "for_s": 20}`, script: isolation + "21 tag_confirmed a4\n40 tag_released a4"}},
		{"temporary fault on the path", 9.9, story{script: isolation + "20 fault a4\n21 fault_cleared a4"}},
		{"repaired fault on the path", 49.9, story{events: `{"at_s": 60, "type": "repair", "bus": "a4"}`, script: isolation + "20 fault a4\n21 fault_cleared a4"}},
		{"closing stopped", 59.9, story{events: makeOperation(20, `"stop_closing"`) + "," + makeOperation(49, `"resume_closing"`), script: isolation + "21 operator 0\n50 operator 1"}},
		{"backup disabled", noSample, story{events: makeOperation(1, `"set_mode", "feeder": "B", "mode": "disabled"`), script: "2 operator 0" + isolation}},
		{"backup supply-only", 89.9, story{events: makeOperation(1, `"set_mode", "feeder": "B", "mode": "supply_only"`), script: "2 operator 0" + isolation}},
		{"advisory until automatic", 50, story{events: makeOperation(1, `"set_mode", "mode": "advisory"`) + "," + makeOperation(49, `"set_mode", "mode": "automatic"`),
			script: "2 operator 0\n50 operator 1\n10 fault a2\n10.1 trip cbA"}},
		{"tie tagged", 60, story{events: makeOperation(1, `"tag_switch", "switches": ["tieB"], "for_s": 39`), script: "2 operator 0" + isolation}},
		{"transfer off the backup aborted", 10.4, story{events: makeOperation(20, `"abort_plan"`), script: isolation + "19 plan 1 running cbB=open\n20.5 operator 0"}},
		{"plan aborted until the hold is released", 40.4, story{events: makeOperation(20, `"abort_plan"`) + "," + makeOperation(69, `"release_hold", "bus": "a4"`),
			script: isolation + "19 plan 1 running tieB=closed\n20.5 operator 0\n21 plan 1 cancelled tieB=closed\n70 operator 1"}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			actual := float64(noSample)
			for _, sample := range c.audit(t).OutageSamples {
				if sample.Segment == "a3" {
					actual = sample.RestoreS
				}
			}
			expectNear(t, "restore_s of a3", actual, c.restoreS)
		})
	}
}

func TestSwitchInDoubtReservesItsBackup(t *testing.T) {
	// Tie C moves to feeder B. While it counts as closed, B has c1 to supply and no margin for a3.
	s := story{
		network: append(limitFeederB(3500), `"from": "c1", "to": "a4"`, `"from": "c1", "to": "b1"`),
		events:  failSwitch("radio_down", "tieC"),
		script:  "5 manual cbC open" + isolation + "20 failure_start 0",
	}.audit(t)
	index := slices.IndexFunc(s.OutageSamples, func(sample OutageSample) bool { return sample.Segment == "a3" })
	expectNear(t, "restore_s of a3", s.OutageSamples[index].RestoreS, 9.9)
}

func TestStrandedLoadNamesItsPath(t *testing.T) {
	s := story{network: limitFeederB(2500), script: isolation + "11 close cbA\n20 end"}.audit(t)
	expectNear(t, "restored_kw", s.RestoredKW, 1000)
	expectNear(t, "unrestored_kw", s.UnrestoredKW, 2000)
	expectNear(t, "stranded_kw", s.StrandedKW, 1000)
	if len(s.Stranded) != 1 || s.Stranded[0].Segment != "a4" || !slices.Equal(s.Stranded[0].Path, []string{"tieB"}) {
		t.Errorf("stranded = %+v, expected a4 through tieB", s.Stranded)
	}
	if len(s.Blocked) != 1 || !strings.Contains(s.Blocked[0].BlockedBy, `feeder "B"`) {
		t.Errorf("blocked = %+v, expected a3 with the limit of feeder B", s.Blocked)
	}
}

func TestRepairEndsOutageSamplesAndTransfersAreSeparate(t *testing.T) {
	s := story{
		network: limitFeederB(2500),
		events:  `{"at_s": 50, "type": "repair", "bus": "a2"}`,
		script: isolation + `10.9 close cbA
			11 open sA3
			11.1 close tieB
			50 fault_cleared a2
			51 close sA1
			52 close sA2
			53 open tieB
			53.5 close sA3`,
	}.audit(t)
	if len(s.Violations) != 0 || s.RestoreS.Count != 3 || s.OutageS.Count != 2 || s.TransferS.Count != 1 {
		t.Fatalf("summary = %+v, expected no violation and 3 restore, 2 outage and 1 transfer samples", s)
	}
	expectNear(t, "restore_s.max", s.RestoreS.Max, 2)
	expectNear(t, "transfer_s.max", s.TransferS.Max, 0.5)
	expectNear(t, "restored_kw", s.RestoredKW, 4000)
}

func TestPercentilesAreNearestRank(t *testing.T) {
	var samples []time.Duration
	for i := 201; i > 0; i-- {
		samples = append(samples, time.Duration(i)*time.Second)
	}
	if actual, expected := summarize(samples), (Distribution{Count: 201, P50: 101, P99: 199, Max: 201}); actual != expected {
		t.Errorf("summarize = %+v, expected %+v", actual, expected)
	}
}

func TestOnlyTheRepairOfACauseEndsOutageSamples(t *testing.T) {
	for bus, expectedCount := range map[string]int{"a2": 0, "a4": 1} {
		s := story{events: `{"at_s": 20, "type": "repair", "bus": "` + bus + `"}`, script: isolation + "11 fault a4\n20 fault_cleared " + bus + "\n21 close cbA"}.audit(t)
		if s.OutageS.Count != expectedCount {
			t.Errorf("after the repair of %s, outage_s has %d samples, expected %d", bus, s.OutageS.Count, expectedCount)
		}
	}
}

func TestFaultsEnergizedCountsOnlyCommandedCloses(t *testing.T) {
	s := story{settings: `"line_test_mismatch": ["tieB"]`, script: isolation + "10.5 fault a3\n10.5 fault a4\n11 close tieB\n11.1 trip cbB\n12 manual cbB closed\n12.1 trip cbB\n13 end"}.audit(t)
	if s.FaultsEnergized != 1 || len(s.Violations) != 0 {
		t.Errorf("faults_energized = %d and violations = %v, expected 1 and none", s.FaultsEnergized, s.Violations)
	}
}

func TestShardsGiveTheSameMeasures(t *testing.T) {
	// Faults that clear before any trip raise the shard count, and change no outage.
	s := story{settings: `"line_test_mismatch": ["tieB"]`, events: failSwitch("radio_down", "sA3"), script: "1 failure_start 0" + isolation + "11 close cbA\n"}
	expected := s.audit(t)
	s.script += strings.Repeat("95 fault c1\n95 fault_cleared c1\n", faultsPerShard*maxShardCount)
	actual := s.audit(t)
	if expected.UndecidableKW == 0 || actual.UndecidableKW != expected.UndecidableKW || !slices.Equal(actual.OutageSamples, expected.OutageSamples) {
		t.Errorf("undecidable_kw = %g and samples = %+v, expected %g and %+v", actual.UndecidableKW, actual.OutageSamples, expected.UndecidableKW, expected.OutageSamples)
	}
}
