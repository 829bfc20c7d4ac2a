package audit

import "testing"

func TestCommandLifetimeReplacesTwoSeconds(t *testing.T) {
	majorityLoss := func(settings string) story {
		return story{settings: settings, events: killReplicas("kept"),
			script: isolation + "11 failure_start 0 0 1\n16 close tieB"}
	}
	lifetimeAt := func(substation string) string {
		return `"radio": {"substations": {"` + substation + `": {"command_lifetime_s": 5}}}`
	}
	const longLifetime = `"switching": {"command_lifetime_s": 5}`
	runPromiseCases(t, NoMajorityNoClose, []promiseCase{
		{"default", "the limit is 2.4 s", majorityLoss("")},
		{"scenario's", "", majorityLoss(longLifetime)},
		{"substation's", "", majorityLoss(lifetimeAt("t1"))},
		{"other substation's", "the limit is 2.4 s", majorityLoss(lifetimeAt("t2"))},
	})
	// The move by hand is reported at t=25.
	manualClose := isolation + "20 manual sA2 closed\n29 close tieB"
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"reported move", "energized the fault", story{script: manualClose}},
		{"move reported within the lifetime", "", story{settings: longLifetime, script: manualClose}},
	})
	manualOpen := "10 fault a2\n10.1 trip cbA\n20 manual sA3 open\n29 close sA3 dead"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"reported open", "opened by hand", story{script: manualOpen}},
		{"open reported within the lifetime", "", story{settings: longLifetime, script: manualOpen}},
	})
}

func TestRestoreLimitAndRadioBySubstation(t *testing.T) {
	const storm, late = "5 fault c1\n5.1 trip cbC", isolation + "10.9 close cbA\n80 close tieB"
	slowAt := func(substation string) string {
		return `"radio": {"substations": {"` + substation + `": {"peers": false}}}`
	}
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"storm", "the limit is 60 s", story{script: storm + late}},
		{"storm within restore_limit_s", "", story{settings: `"restore_limit_s": 70`, script: storm + late}},
		{"storm beyond restore_limit_s", "the limit is 65 s",
			story{settings: `"restore_limit_s": 65`, script: storm + late}},
		{"single fault", "the limit is 30 s", story{settings: `"restore_limit_s": 70`, script: late}},
		{"worse radio", "", story{settings: slowAt("t1"), script: late}},
		{"worse radio elsewhere", "the limit is 30 s", story{settings: slowAt("t2"), script: late}},
		{"worse radio within restore_limit_s", "",
			story{settings: slowAt("t1") + `, "restore_limit_s": 70`, script: late}},
		{"worse radio beyond restore_limit_s", "the limit is 65 s",
			story{settings: slowAt("t1") + `, "restore_limit_s": 65`, script: late}},
		{"site round trip is no excuse", "the limit is 30 s",
			story{settings: `"replica_sites": [0, 1, 2], "site_round_trip_ms": 300`, script: late}},
		{"before measure_from_s", "the limit is 30 s", story{settings: `"measure_from_s": 50`, script: late}},
	})
}

func TestMeasureFromDropsEarlierSamples(t *testing.T) {
	early := story{settings: `"measure_from_s": 10.5`, script: restoration}.audit(t)
	if count := early.RestoreS.Count + early.OutageS.Count + early.IsolateS.Count; count != 0 {
		t.Errorf("sample count = %d, expected 0", count)
	}
	if s := (story{settings: `"measure_from_s": 10`, script: restoration}).audit(t); s.RestoreS.Count != 3 ||
		s.IsolateS.Count != 1 {
		t.Errorf("restore_s = %+v, isolate_s = %+v; expected 3 samples and 1", s.RestoreS, s.IsolateS)
	}
}
