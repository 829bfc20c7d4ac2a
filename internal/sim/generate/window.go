package generate

import (
	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	// leadInS precedes a storm's worst window. The earlier damage happens in its first earlierDamageS,
	// and the rest lets the restoration of that finish.
	leadInS        = 600
	earlierDamageS = leadInS - weatherRestoreLimitS
)

// cutWindow reduces s to the options.Window with the most faults, after a lead-in that holds the earlier
// events whose effects last. It returns the faults of the window, with their new times.
func cutWindow(s *scenario.Scenario, faults []fault, options *StormOptions) (kept []fault) {
	lengthS, startS := options.Window.Seconds(), 0.0
	if len(faults) > 0 {
		startS = min(findBusiestWindow(faults, lengthS), options.Duration.Seconds()-lengthS)
	}
	convertTime := func(atS float64) float64 {
		if atS < startS {
			return atS / startS * earlierDamageS
		}
		return atS - startS + leadInS
	}
	events := s.Events[:0]
	for _, event := range s.Events {
		endS := event.AtS + event.ForS
		if event.AtS > startS+lengthS || endS < startS && (event.ForS > 0 || event.ClearsAfter > 0) {
			continue
		}
		if event.AtS = convertTime(event.AtS); event.ForS > 0 {
			event.ForS = convertTime(endS) - event.AtS
		}
		events = append(events, event)
	}
	for _, f := range faults {
		if f.atS >= startS && f.atS <= startS+lengthS {
			f.atS = convertTime(f.atS)
			kept = append(kept, f)
		}
	}
	options.Duration = scenario.Seconds(leadInS) + options.Window
	s.Events, s.MeasureFromS = events, leadInS
	return kept
}
