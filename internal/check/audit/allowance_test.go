package audit

import "testing"

func makeAllowance(atS float64, fields string) string {
	return makeOperation(atS, `"set_allowance"`+fields)
}

func TestCloseKeepsAllowance(t *testing.T) {
	const accepted, ofT2 = "5.1 operator 0 version=1", `, "sources": ["t2"], "kw": 2900`
	const peak = `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 500, "scale": 1.1}]}`
	run := func(events, script string) story { return story{events: events, script: script + restoration} }
	runPromiseCases(t, Ratings, []promiseCase{
		{"above that of its source", "allowance of 2900.0 kW", run(makeAllowance(5, ofT2), accepted)},
		{"within it", "", run(makeAllowance(5, `, "sources": ["t2"], "kw": 3100`), accepted)},
		{"above it at a later step", "3300.0 kW connected", story{
			settings: peak, events: makeAllowance(5, `, "sources": ["t2"], "kw": 3100`), script: accepted + restoration,
		}},
		{"that of another source", "", run(makeAllowance(5, `, "sources": ["t1"], "kw": 2100`), accepted)},
		{"that of the utility", "allowance of 4900.0 kW", run(makeAllowance(5, `, "kw": 4900`), accepted)},
		{"refused", "", run(makeAllowance(5, ofT2), "5.1 operator 0 refused")},
		{"cleared", "", run(makeAllowance(5, ofT2)+","+makeAllowance(7, `, "sources": ["t2"]`), accepted)},
		{"another one cleared", "allowance of", run(makeAllowance(5, ofT2)+","+makeAllowance(7, ""), accepted)},
	})
}

func TestAllowanceBlocksUntilItIsCleared(t *testing.T) {
	events := makeAllowance(5, `, "sources": ["t2"], "kw": 2900`)
	const script = "5.1 operator 0" + isolation + "10.9 close cbA\n"
	s := story{events: events, script: script}.audit(t)
	expectBlocked(t, s, "a3", "allowance of 2900.0 kW")
	expectBlocked(t, s, "a4", "")
	events += "," + makeAllowance(50, `, "sources": ["t2"]`)
	expectBlocked(t, story{events: events, script: script + "50.1 operator 1"}.audit(t), "a3", "")
}
