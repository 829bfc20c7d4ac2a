package audit

import "testing"

func TestWrongForecastExemptsOnlyInItsDirection(t *testing.T) {
	low, high := makeOperation(1, `"set_forecast", "factor": 0.5`), makeOperation(1, `"set_forecast", "factor": 10`)
	const accepted, unrestored = "1.1 operator 0\n", isolation + "11 close cbA"
	runPromiseCases(t, Ratings, []promiseCase{
		{"overload under a low forecast", "", story{network: limitFeederB(2500), events: low, script: accepted + restoration}},
		{"overload under a high forecast", `feeder "B"`, story{network: limitFeederB(2500), events: high, script: accepted + restoration}},
	})
	runPromiseCases(t, TimeLimit, []promiseCase{
		{"dead load under a high forecast", "", story{events: high, script: accepted + unrestored}},
		{"dead load under a low forecast", "never restored", story{events: low, script: accepted + unrestored}},
	})
}
