package switchio

import (
	"strings"
	"testing"
	"time"
)

// buildEvents returns a baseline and one event for each letter of script. The letters are p (passage), t (trip),
// o (commanded open), c (close), a and b (loss of each side), and A and B (its return). A dot waits 10 ms.
func buildEvents(isClosed bool, script string) []Event {
	events, now := []Event{{Closed: isClosed, Live: [2]bool{true, true}}}, time.Second
	for _, letter := range script {
		previous := events[len(events)-1]
		event := Event{Sequence: previous.Sequence + 1, Time: now, Closed: previous.Closed, Cause: previous.Cause, Live: previous.Live}
		switch letter {
		case '.':
			now += 10 * time.Millisecond
			continue
		case 'p':
			event.Passage, event.HasSag = Forward, true
		case 't':
			event.Closed, event.Cause = false, CauseProtection
		case 'o', 'c':
			event.Closed, event.Cause = letter == 'c', CauseCommand
		default:
			index := strings.IndexRune("abAB", letter)
			event.Live[index%2] = index >= 2
		}
		events = append(events, event)
	}
	return events
}

func TestGroupLoss(t *testing.T) {
	tripped := Loss{Passage: Forward, HasSag: true, WasClosed: true, HasTripped: true, HasOpened: true, FarIndex: -1}
	for script, c := range map[string]struct {
		isClosed bool
		expected Loss
	}{
		"p.t...b":       {true, tripped},
		"t.p.b":         {true, tripped},
		"pb....t":       {true, tripped},
		"b.....cp.tB.b": {false, tripped}, // The passage and the trip are sensed before the return of voltage.
		"p.....b":       {true, Loss{WasClosed: true, FarIndex: -1}},
		"b.....t":       {true, Loss{WasClosed: true, FarIndex: -1}},
		"b.p":           {true, Loss{WasClosed: true, FarIndex: -1}},
		"pbB.b":         {true, Loss{WasClosed: true, FarIndex: -1}},
		"bB.t":          {true, Loss{WasClosed: true, FarIndex: -1}},
		"o....b":        {true, Loss{WasClosed: true, HasOpened: true, FarIndex: -1}},
		"o.....b":       {true, Loss{FarIndex: -1}},
		"b....c":        {false, Loss{WasClosed: true, FarIndex: -1}},
		"a....b":        {true, Loss{WasClosed: true, FarIndex: 1}},
		"b....a":        {true, Loss{WasClosed: true, FarIndex: 2}},
		"a.....b":       {false, Loss{FarIndex: -1}},
	} {
		index := 1 + strings.LastIndex(strings.ReplaceAll(script, ".", ""), "b")
		if actual := GroupLoss(buildEvents(c.isClosed, script), index, 1, 40*time.Millisecond); actual != c.expected {
			t.Errorf("%q: the last loss of the `to` side is %+v, expected %+v", script, actual, c.expected)
		}
	}
}
