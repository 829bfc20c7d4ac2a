package audit

import "testing"

func TestAppliedLimitGrowsOnlyByTheDrawnDelayOfAPromptReport(t *testing.T) {
	const slowRadio, late = `"radio": {"uplink_ms": {"median": 500, "p99": 3000}}`, "not seen as applied"
	run := func(radio, report, appliedAt string) story {
		return story{settings: radio, script: "9 plan p running sA3=open\n10 open sA3 plan=p\n" + report + "\n" +
			appliedAt + " plan p applied sA3=open"}
	}
	runPromiseCases(t, AppliedMeansDone, []promiseCase{
		{"within the delay", "", run(slowRadio, "10.1 report_delayed sA3 4", "18.4")},
		{"beyond the delay", late, run(slowRadio, "10.1 report_delayed sA3 4", "18.6")},
		{"no delay was drawn", late, run(slowRadio, "", "15.1")},
		{"reference radio", late, run("", "10.1 report_delayed sA3 4", "15.1")},
		{"the report was sent late", late, run(slowRadio, "10.6 report_delayed sA3 4", "15.1")},
		{"an earlier report", late, run(slowRadio, "9.9 report_delayed sA3 4", "15.1")},
		{"another switch", late, run(slowRadio, "10.1 report_delayed sA2 4", "15.1")},
	})
}
