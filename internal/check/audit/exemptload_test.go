package audit

import (
	"slices"
	"testing"
)

const forecastStep = `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 60, "scale": 1.5}],
	"cold_load": {"factor": 1}}`

func TestReplacedFuseExemptsOnlyItsOwnLoad(t *testing.T) {
	// After the step, feeder B carries 4,500 kVA without the lateral, and 6,000 kVA with it.
	run := func(ratingKVA int) story {
		return story{
			network: slices.Concat(addLateral("b1", fuse), limitFeederB(ratingKVA)), settings: forecastStep,
			script: "1 fault x\n1.1 trip fx\n2 fault_cleared x" + restoration + "30 manual fx closed",
		}
	}
	runPromiseCases(t, Ratings, []promiseCase{
		{"overload with the lateral", "", run(5000)},
		{"overload without it", "the forecast step", run(4200)},
	})
}

func TestExemptReturnExemptsOnlyItsOwnFeeder(t *testing.T) {
	// The cold load of the loss of t1 takes feeder C above its rating. Feeder A has room for b1 until the step.
	run := func(ratingKVA, script string) story {
		return story{
			network: []string{
				`"rating_kva": 9000`,
				`"rating_kva": ` + ratingKVA,
				`"rating_kva": 1500`,
				`"rating_kva": 1600`,
			},
			settings: `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 60, "scale": 1.5}],
				"cold_load": {"factor": 1.2, "ramp_s": 1}}`,
			script: "1 source_lost t1\n3 source_live t1\n" + script,
		}
	}
	const pickup = "10 open cbB\n12 close tieB"
	runPromiseCases(t, Ratings, []promiseCase{
		{"no close", "", run("8000", "")},
		{"close on another feeder", `the forecast step to scale 1.5 left feeder "A"`, run("8000", pickup)},
		{"close on an exempt feeder", `the forecast step to scale 1.5 left feeder "A"`, run("7000", pickup)},
	})
}
