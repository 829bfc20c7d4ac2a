package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const lossOfT2 = "10 source_lost t2\n"

func TestMeasuresOfLostSource(t *testing.T) {
	network := []string{`{"id": "b1", "kw": 1000}`, `{"id": "b1", "kw": 1000, "customers": 60}`,
		`{"id": "sub2"}`, `{"id": "sub2", "customers": 6}`}
	s := story{network: network, script: lossOfT2 + "16 open cbB\n17 close tieB"}.audit(t)
	expectNoViolations(t, s)
	expectCounts(t, s, 1, 0, 0)
	expectNear(t, "restore_s", s.RestoreS.Max, 2)
	expectNear(t, "restore_from_lockout_s", s.RestoreFromLockoutS.Max, 2)
	expectNear(t, "outage_s", s.OutageS.Max, 7)
	expectNear(t, "customer_minutes_interrupted", s.CustomerMinutesInterrupted, 7+9)
	expectBlocked(t, s, "sub2", "source is lost")

	brief := story{network: network, script: lossOfT2 + "14 source_live t2"}.audit(t)
	expectNoViolations(t, brief)
	expectCounts(t, brief, 0, 0, 0)
	expectNear(t, "restored_kw", brief.RestoredKW, 1000)
}

func TestLimitsCoverLostSource(t *testing.T) {
	restoredAt := func(at string) string { return lossOfT2 + "16 open cbB\n" + at + " close tieB\n" }
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"in time", "", story{script: restoredAt("45")}},
		{"late", "the limit is 30 s", story{script: restoredAt("46")}},
		{"longer delay", "", story{settings: `"switching": {"source_loss_delay_s": 6}`, script: restoredAt("46")}},
		{"storm", "", story{script: restoredAt("46") + "5 fault c1\n5.1 trip cbC"}},
		{"stuck breaker", "", story{events: failSwitch("switch_stuck", "cbB"),
			script: "1 failure_start 0\n" + lossOfT2}},
		{"backup lost too", "", story{script: lossOfT2 + "11 source_lost t1"}},
	})
}

func TestLostSourceCountsAsSource(t *testing.T) {
	runPromiseCases(t, CloseOntoFault, []promiseCase{
		{"breaker open", "", story{script: lossOfT2 + "16 open cbB\n17 close tieB"}},
		{"through its breaker", "joined sources", story{script: lossOfT2 + "17 close tieB"}},
		{"test through its breaker", "joined sources",
			story{script: lossOfT2 + "11 fault b1\n17 line_test_failed tieB"}},
		{"its breaker", "joined sources", story{script: lossOfT2 + "16 open cbB\n17 close tieB\n18 close cbB"}},
		{"two lost sources", "joined sources", story{script: lossOfT2 + "11 source_lost t1\n17 close tieB dead"}},
		{"dead close of its breaker", "", story{script: lossOfT2 + "16 open cbB\n18 close cbB dead"}},
	})
}

func TestSourceReturnIsExemptOnlyIfBreakerCouldNotOpen(t *testing.T) {
	const coldLoad = `"load": {"cold_load": {"factor": 2, "ramp_s": 10}}`
	for kind, message := range map[Kind]string{Ratings: `left closed, left feeder "B"`,
		CloseOntoFault: "confirmed tag"} {
		run := func(events, script string) story {
			return story{network: limitFeederB(1500), settings: coldLoad, events: events,
				script: "5 tag_confirmed b1\n" + lossOfT2 + script}
		}
		mode := makeOperation(1, `"set_mode", "feeder": "B", "mode": "disabled"`)
		runPromiseCases(t, kind, []promiseCase{
			{"left closed", message, run("", "40 source_live t2")},
			{"opened", "", run("", "16 open cbB\n40 source_live t2")},
			{"brief loss", "", run("", "39 source_live t2")},
			{"stuck", "", run(failSwitch("switch_stuck", "cbB"), "35 failure_start 0\n60 source_live t2")},
			{"no majority", "", run(killReplicas("kept"), "35 failure_start 0 0 1\n60 source_live t2")},
			{"mode", "", run(mode, "1.1 operator 0\n60 source_live t2")},
		})
	}
}

func TestLostGridStopsClosing(t *testing.T) {
	var sources, feeders, buses, switches strings.Builder
	for i := range 11 {
		fmt.Fprintf(&sources, `{"id": "g%d", "bus": "gs%[1]d", "kv": 10}, `, i)
		fmt.Fprintf(&feeders, `{"id": "G%d", "breaker": "cb%[1]d"}, `, i)
		fmt.Fprintf(&buses, `{"id": "gs%d"}, {"id": "gb%[1]d"}, `, i)
		fmt.Fprintf(&switches, `{"id": "cb%d", "kind": "breaker", "from": "gs%[1]d", "to": "gb%[1]d"}, `, i)
	}
	var network []string
	for name, elements := range map[string]*strings.Builder{
		"sources": &sources, "feeders": &feeders, "buses": &buses, "switches": &switches,
	} {
		network = append(network, `"`+name+`": [`, `"`+name+`": [`+elements.String())
	}
	// Ten sources are lost at t=1, the last at lastAtS, and a fault follows at t=100.
	run := func(lastAtS int, events, script string) story {
		for i := range 10 {
			script += fmt.Sprintf("\n1 source_lost g%d", i)
		}
		return story{network: network, events: events, script: script + fmt.Sprintf(
			"\n%d source_lost g10\n100 fault a4\n100.1 trip cbA\n100.3 grant sA3\n200 end", lastAtS)}
	}
	const closing = "101 close cbA\n"
	resume := makeOperation(90, `"resume_closing"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"eleven in the window", "transmission grid", run(60, "", closing)},
		{"ten in the window", "", run(62, "", closing)},
		{"resumed", "", run(60, resume, closing+"90.1 operator 0")},
		{"one new loss after the resume", "",
			run(2, makeOperation(20, `"resume_closing"`), closing+"20.1 operator 0\n30 source_lost t2")},
	})
	expectBlocked(t, run(60, "", "").audit(t), "a1", "transmission grid")
	expectBlocked(t, run(62, "", "").audit(t), "a1", "")
	expectBlocked(t, run(60, resume, "90.1 operator 0").audit(t), "a1", "")
}

func TestForecastStepOverloadsNoLostSource(t *testing.T) {
	run := func(script string) story {
		return story{
			network:  limitFeederB(3100),
			settings: `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 50, "scale": 1.2}]}`,
			script:   restoration + script + "55 end",
		}
	}
	runPromiseCases(t, Ratings, []promiseCase{
		{"live", "forecast step", run("")}, {"lost", "", run("40 source_lost t2\n")},
	})
}

func TestLostSourceIsUndecidableOnlyWhileNoSwitchOnItsBusCanReport(t *testing.T) {
	silence := func(ids string) string { return makeEvent("radio_down", `"switches": [`+ids+`]`) }
	const loss, both = "1 failure_start 0\n10 source_lost t1\n", `"cbA", "cbC"`
	release := ", " + makeOperation(40, `"release_hold", "bus": "a1"`)
	for name, c := range map[string]struct {
		story
		isExcused bool
	}{
		"both breakers are silent": {story{events: silence(both), script: loss}, true},
		"one reports":              {story{events: silence(`"cbA"`), script: loss}, false},
		"they are only stuck": {story{events: makeEvent("switch_stuck", `"switches": [`+both+`]`),
			script: loss}, false},
		"silent after the report": {story{events: silence(both), script: "10 source_lost t1\n16 failure_start 0"},
			false},
		"heard again": {story{events: silence(both), script: loss + "40 failure_end 0"}, false},
		"heard briefly": {story{
			events: silence(both) + ", " + silence(both), script: loss + "20 failure_end 0\n21 failure_start 1",
		}, false},
		"an open breaker reports": {story{events: silence(`"cbA"`), script: "2 manual cbC open\n" + loss}, false},
		"released":                {story{events: silence(both) + release, script: loss + "40.1 operator 1"}, false},
	} {
		s := c.audit(t)
		isLate := slices.ContainsFunc(s.Violations, func(v Violation) bool { return slices.Contains(v.Elements, "a4") })
		if isLate == c.isExcused || (s.UndecidableKW > 0) != c.isExcused {
			t.Errorf("%s: violations = %v and stranded = %+v, expected an excuse: %t", name, s.Violations,
				s.Stranded, c.isExcused)
		}
	}
}

func TestBackfeedOfSilentBreakersThatACrewOpenedIsForbidden(t *testing.T) {
	runPromiseCases(t, ForbiddenMove, []promiseCase{{"backfeed", "a person de-energized", story{
		events: makeEvent("radio_down", `"switches": ["cbA", "cbC"]`),
		script: "1 failure_start 0\n10 manual cbA open\n10 manual cbC open\n16 open sA3\n17 close tieB",
	}}})
}
