package audit

import "testing"

// standbyBreaker adds feeder X, whose normally open breaker joins source t2 to a3. It has no segment.
var standbyBreaker = []string{
	`{"id": "B", "breaker"`, `{"id": "X", "breaker": "cbX", "rating_kva": 9000}, {"id": "B", "breaker"`,
	`{"id": "sA1",`, `{"id": "cbX", "kind": "breaker", "from": "sub2", "to": "a3", "normally_open": true,
		"reclose_s": [2]}, {"id": "sA1",`,
}

func TestFeederWithANormallyOpenBreakerIsAudited(t *testing.T) {
	const pickup = isolation + "10.9 close cbA\n20 close cbX\n"
	run := func(events, script string) story {
		return story{network: standbyBreaker, events: events, script: script}
	}
	allowance := func(kw string) string { return makeOperation(1, `"set_allowance", "sources": ["t2"], "kw": `+kw) }
	runPromiseCases(t, Ratings, []promiseCase{
		{"within the allowance", "", run(allowance("3500"), "1.1 operator 0\n"+pickup)},
		{"above the allowance", "against an allowance", run(allowance("2500"), "1.1 operator 0\n"+pickup)},
		{"lost source", "", run("", pickup+"30 source_lost t2\n32 source_live t2")},
	})
	disabled := makeOperation(1, `"set_mode", "feeder": "X", "mode": "disabled"`)
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"automatic", "", run("", pickup)},
		{"disabled", "disabled", run(disabled, "1.1 operator 0\n"+pickup)},
	})
}
