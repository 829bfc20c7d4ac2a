package audit

import "testing"

// Each segment of feeder A has 60 customers, so one second of its outage is one customer-minute.
func TestAvoidableCustomerMinutes(t *testing.T) {
	// a1 waits 0.8 s, and a3 and a4 wait for the remaining 89.9 s.
	const waiting, all = isolation + "10.9 close cbA\n", 0.8 + 2*89.9
	for name, c := range map[string]struct {
		expected float64
		story
	}{
		"travel": {0.8 + 1 + 1, story{script: restoration}},
		"from the lockout": {2 + 3 + 3, story{network: reclosingA,
			script: lockout + "28 grant sA1\n28 grant sA2\n29.1 close cbA\n30.1 close tieB"}},
		"momentary":       {0, story{network: reclosingA, script: momentary}},
		"lost source":     {4 * 5, story{script: "10 source_lost t1\n20 source_live t1"}},
		"no majority":     {all, story{events: killReplicas("kept"), script: waiting + "11 failure_start 0 0 1"}},
		"false indicator": {all, story{events: failIndicator("sA2", "false"), script: waiting + "1 failure_start 0"}},
		"tie in doubt": {all, story{events: failSwitch("radio_down", "tieC"),
			script: waiting + "11 failure_start 0"}},
		"inoperable tie": {0.8, story{events: failSwitch("radio_down", "tieB"),
			script: waiting + "1 failure_start 0"}},
		"hidden fault": {0.8 + 2*9.9, story{script: waiting + "20 fault a4"}},
		"no capacity":  {0.8 + 89.9, story{network: limitFeederB(2500), script: waiting}},
		"tag":          {0.8 + 89.9, story{events: makeTag(1, "a3", ""), script: waiting}},
		"order":        {0.8 + 89.9, story{script: waiting + "1 order a3 open id=1"}},
		"hold":         {0, story{script: "10 manual sA3 open"}},
		"mode": {0.8, story{
			events: makeOperation(1, `"set_mode", "feeder": "B", "mode": "disabled"`),
			script: waiting + "1.1 operator 0",
		}},
	} {
		expectNear(t, name, c.audit(t).AvoidableCustomerMinutes, c.expected)
	}
}
