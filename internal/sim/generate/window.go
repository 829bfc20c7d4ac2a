package generate

import (
	"math"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	// leadInS precedes a storm's worst window. The earlier damage happens in its first earlierDamageS,
	// and the rest lets the restoration of that finish.
	leadInS        = 600
	earlierDamageS = leadInS - weatherRestoreLimitS
)

func findWindowStart(faults []fault, options *StormOptions) (startS float64) {
	switch {
	case len(faults) == 0:
		return 0
	case options.EarlierShare > 0:
		return faults[min(int(math.Round(options.EarlierShare*float64(len(faults)))), len(faults)-1)].atS
	}
	return findBusiestWindow(faults, options.Window.Seconds())
}

// cutWindow reduces s to options.Window, after a lead-in that holds the earlier
// events whose effects last. It returns the faults of the window, with their new times.
func cutWindow(s *scenario.Scenario, faults []fault, options *StormOptions) (kept []fault) {
	lengthS := options.Window.Seconds()
	startS := min(findWindowStart(faults, options), options.Duration.Seconds()-lengthS)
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
