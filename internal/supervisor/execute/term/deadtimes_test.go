package term

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// parseEvents converts words such as "trip@3" to the events of a closed switch. The number is a time in seconds.
func parseEvents(t *testing.T, text string) []switchio.Event {
	events := []switchio.Event{{Closed: true}}
	for word := range strings.FieldsSeq(text) {
		name, secondsText, _ := strings.Cut(word, "@")
		seconds, err := strconv.Atoi(secondsText)
		if err != nil {
			t.Fatal(err)
		}
		event := events[len(events)-1]
		event.Sequence, event.Time, event.TestFailed, event.Epoch = event.Sequence+1, time.Duration(seconds)*time.Second,
			false, 0
		switch name {
		case "trip":
			event.Closed, event.Cause = false, switchio.CauseProtection
		case "reclose":
			event.Closed, event.Cause = true, switchio.CauseReclose
		case "hand":
			event.Closed, event.Cause = true, switchio.CauseManual
		case "test":
			event.TestFailed = true
		case "commanded-test":
			event.TestFailed, event.Epoch = true, 7
		case "gap":
			event.Sequence++
		}
		events = append(events, event)
	}
	return events
}

func TestCountFailedShots(t *testing.T) {
	for _, test := range []struct {
		events                      string
		shotCount, deadSinceSeconds int
	}{
		{"", -1, 0},
		{"trip@1 voltage@2", 0, 1},
		{"trip@1 reclose@2", -1, 0},
		{"trip@1 reclose@2 trip@3 reclose@8 trip@9", 2, 9},
		{"trip@1 test@2 test@7 voltage@8", 2, 7},
		{"trip@1 reclose@2 trip@20 test@25", 2, 25},
		{"trip@1 reclose@2 trip@31 test@36", 1, 36},
		{"trip@1 test@2 hand@50 trip@90", 0, 90},
		{"trip@1 reclose@2 gap@3 trip@4 test@9", 1, 9},
		{"trip@1 test@2 commanded-test@9", -1, 0},
	} {
		shotCount, deadSince := countFailedShots(parseEvents(t, test.events), 30*time.Second)
		if shotCount != test.shotCount || deadSince != time.Duration(test.deadSinceSeconds)*time.Second {
			t.Errorf("%q gives %d shots and %v, expected %d and %d s", test.events, shotCount, deadSince,
				test.shotCount, test.deadSinceSeconds)
		}
	}
}
