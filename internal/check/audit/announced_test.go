package audit

import (
	"testing"
	"time"
)

func TestClosedPositionMustBeAllowedUntilAnOpenMarkIsAttested(t *testing.T) {
	manual := []string{`"to": "a3"}`, `"to": "a3", "remote": false}`}
	earlyMark := makeOperation(5, `"mark_switch", "switches": ["sA2"], "mode": "open"`)
	release := earlyMark + "," + makeOperation(20, `"release_hold", "bus": "a2"`)
	const releaseAnswers = "5.1 operator 0\n20.1 operator 1"
	afterTrip := func(script string) story {
		return story{network: equip("sA2", `"kind": "fuse"`), events: earlyMark, script: script + "\n5.1 operator 0"}
	}
	for _, c := range []struct {
		name     string
		at       time.Duration
		expected bool
		story
	}{
		{"early mark", time.Minute, true, story{network: manual, events: earlyMark, script: "5.1 operator 0"}},
		{"before the release", 15 * time.Second, true, story{network: manual, events: release, script: releaseAnswers}},
		{"after the release", time.Minute, false, story{network: manual, events: release, script: releaseAnswers}},
		{"refused release", time.Minute, true,
			story{network: manual, events: release, script: releaseAnswers + " refused"}},
		{"fuse after a trip above it", time.Minute, false, afterTrip("2 fault a2\n2.1 trip cbA")},
		{"fuse after a trip of another feeder", time.Minute, true, afterTrip("2 fault c1\n2.1 trip cbC")},
		{"unannounced close", time.Minute, false,
			story{network: manual, script: "3 manual sA2 open\n8 manual sA2 closed"}},
	} {
		model, played, records := c.build(t)
		if actual := NewEvidence(model, played, records).
			MustAllowClosed(model.SwitchByID["sA2"], c.at); actual != c.expected {
			t.Errorf("%s: MustAllowClosed = %t, expected %t", c.name, actual, c.expected)
		}
	}
}
