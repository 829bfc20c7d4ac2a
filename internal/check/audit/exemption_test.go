package audit

import "testing"

func TestOperatorRequestExemptsOnlyAPromptClose(t *testing.T) {
	request := makeOperation(18, `"operate_switch", "switches": ["sA3"], "position": "closed"`)
	const accepted = "5 manual sA3 open\n18.1 operator 0 id=7\n"
	runPromiseCases(t, ForbiddenMove, []promiseCase{
		{"prompt close", "", story{events: request, script: accepted + "20 close sA3 plan=7"}},
		{"close after 40 s", "opened by hand", story{events: request, script: accepted + "58 close sA3 plan=7"}},
	})
}
