package audit

import "testing"

func TestPromise3CoversFallingLoad(t *testing.T) {
	// Segment a4 has 1,000 kW, 4,000 kvar and a capacitor of 6,000 kvar. Feeder B carries 3,606 kVA with it and a3
	// at scale 1, and 5,235 kVA at scale 0.2. With a4 alone, it carries 2,828 kVA, or 2,500 kVA during full cold load.
	buildNetwork := func(ratingKVA string) []string {
		return []string{
			`"rating_kva": 8000`, `"rating_kva": ` + ratingKVA, `{"id": "a4", "kw": 1000`, `{"id": "z"}, {"id": "a4", "kvar": 4000, "kw": 1000`,
			`"lines": [`, `"lines": [{"id": "capacitor", "from": "a4", "to": "z", "r_ohm": 0, "x_ohm": 0, "b_us": 60000}, `,
		}
	}
	const fallingProfile = `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 50, "scale": 0.2}]}`
	const shortColdLoad, transfer = `"load": {"cold_load": {"factor": 1.5, "ramp_s": 0, "hold_s": 20}}`, "5 open sA3\n6 close tieB"
	runPromiseCases(t, Ratings, []promiseCase{
		{"falling forecast", `the forecast step to scale 0.2 left feeder "B"`, story{network: buildNetwork("5200"), settings: fallingProfile, script: restoration}},
		{"falling forecast within the rating", "", story{network: buildNetwork("5300"), settings: fallingProfile, script: restoration}},
		{"end of cold load", `the end of cold load left feeder "B"`, story{network: buildNetwork("2800"), settings: shortColdLoad, script: transfer}},
		{"end of cold load within the rating", "", story{network: buildNetwork("2900"), settings: shortColdLoad, script: transfer}},
	})
}

func TestLoadStepBlamesOnlyAFeederWithAClose(t *testing.T) {
	// The reactive load of a4 offsets a capacitor of 6,000 kvar at a1. Without a4, feeder A exceeds its rating.
	network := []string{
		`"rating_kva": 9000`, `"rating_kva": 6000`, `{"id": "a4", "kw": 1000`, `{"id": "z"}, {"id": "a4", "kvar": 6000, "kw": 1000`,
		`"lines": [`, `"lines": [{"id": "capacitor", "from": "a1", "to": "z", "r_ohm": 0, "x_ohm": 0, "b_us": 60000}, `,
	}
	const profile, opened = `"load": {"profile": [{"at_s": 0, "scale": 1}, {"at_s": 50, "scale": 1.1}]}`, "5 manual sA3 open\n"
	runPromiseCases(t, Ratings, []promiseCase{
		{"close on another feeder of the source", "", story{network: network, settings: profile, script: opened + "1 open cbC\n2 close cbC"}},
		{"close on the feeder", `left feeder "A"`, story{network: network, settings: profile, script: opened + "1 open sA2\n2 close sA2"}},
	})
}
