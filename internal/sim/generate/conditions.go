package generate

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const (
	fibreShare, narrowbandShare       = 0.2, 0.3
	missShare, falseShare, stuckShare = 0.03, 0.01, 0.02

	// A loss of more than gridLossSourceCount sources, and of more than a tenth of all,
	// within gridLossWindowS stops automatic closing.
	gridLossSourceCount = 10
	gridLossWindowS     = 60
)

var (
	fibreRadio = scenario.RadioOverride{
		UplinkMS: scenario.DelayOverride{Median: new(5.0), P99: new(10.0)},
		PeerMS:   scenario.DelayOverride{Median: new(5.0), P99: new(10.0)},
		Loss:     new(0.0), Duplicate: new(0.0), CollectorKbitS: new(10_000.0),
	}
	narrowbandRadio = scenario.RadioOverride{
		UplinkMS:       scenario.DelayOverride{Median: new(500.0), P99: new(3000.0)},
		CollectorKbitS: new(19.2), Peers: new(false), CommandLifetimeS: 6,
	}
)

// drawSample returns count of elements, with count rounded at random, and the others. It reorders elements.
func drawSample[T any](r seeded.Random, elements []T, count float64) (selected, others []T) {
	r.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
	split := min(r.DrawRounded(count), len(elements))
	return elements[:split:split], elements[split:]
}

func (w *weather) getBus(substation grid.Substation) grid.BusIndex {
	return w.model.Sources[substation.Sources[0]].Bus
}

// getRecoveryS returns when the failures of masts and devices end. Crews mend them before their last jobs.
func (w *weather) getRecoveryS() float64 {
	if w.hasCrews {
		return (w.damageEnd + crewEnd) / 2 * w.durationS
	}
	return w.durationS
}

// drawRadios gives some substations fibre or a narrowband radio, and returns the failures of the masts. Fibre has none.
func (w *weather) drawRadios(radio *scenario.Radio) (events []scenario.Event) {
	r, count := seeded.NewRandom(w.options.Seed, mastStream), float64(len(w.model.Substations))
	fibre, wireless := drawSample(r, slices.Clone(w.model.Substations), fibreShare*count)
	radio.Substations = map[string]scenario.RadioOverride{}
	for _, substation := range fibre {
		radio.Substations[substation.ID] = fibreRadio
	}
	narrowband, _ := drawSample(r, wireless, narrowbandShare*count)
	for _, substation := range narrowband {
		radio.Substations[substation.ID] = narrowbandRadio
	}
	failed, _ := drawSample(r, wireless, w.mastLossShare*float64(len(wireless)))
	for _, substation := range failed {
		atS := w.drawTime(r, w.getBus(substation))
		events = append(events, scenario.Event{
			AtS: atS, Type: scenario.UplinkDown, Substation: substation.ID, ForS: max(w.getRecoveryS()-atS, 1),
		})
	}
	return events
}

// drawDefects returns the failures that indicators and mechanisms have from the start.
func (w *weather) drawDefects() (events []scenario.Event) {
	r := seeded.NewRandom(w.options.Seed, defectStream)
	var sound []string
	for index := range w.model.Switches {
		if s := &w.model.Switches[index]; s.Remote {
			sound = append(sound, s.ID)
		}
	}
	count := float64(len(sound))
	for _, defect := range []struct {
		eventType, mode string
		share           float64
	}{
		{scenario.IndicatorFail, scenario.ModeMiss, missShare},
		{scenario.IndicatorFail, scenario.ModeFalse, falseShare},
		{scenario.SwitchStuck, "", stuckShare},
	} {
		event := scenario.Event{Type: defect.eventType, Mode: defect.mode}
		if event.Switches, sound = drawSample(r, sound, defect.share*count); len(event.Switches) == 0 {
			continue
		}
		if w.hasCrews {
			event.ForS = w.getRecoveryS()
			mark := scenario.Event{AtS: event.ForS + 1, Type: scenario.Operator, Action: scenario.ActionMarkSwitch}
			mark.Switches, mark.Mode = event.Switches, "indicator_good"
			if defect.eventType == scenario.SwitchStuck {
				mark.Mode = "fixed"
			}
			events = append(events, mark)
		}
		events = append(events, event)
	}
	return events
}

// drawSourceLosses returns the losses of single substations as the front passes.
func (w *weather) drawSourceLosses() (events []scenario.Event) {
	r := seeded.NewRandom(w.options.Seed, sourceStream)
	lost, _ := drawSample(r, slices.Clone(w.model.Substations), w.sourceLossShare*float64(len(w.model.Substations)))
	for _, substation := range lost {
		events = append(events, scenario.Event{
			AtS: w.drawTime(r, w.getBus(substation)), Type: scenario.SourceLoss, Substation: substation.ID,
			ForS: r.DrawUniform(0.1, 0.5) * w.damageEnd * w.durationS,
		})
	}
	return events
}

// drawLossGroups returns the losses of groups of neighboring substations. A group has about a twelfth of the
// sources, and the groups begin more than gridLossWindowS apart, so that they do not stop automatic closing.
func (w *weather) drawLossGroups() (events []scenario.Event) {
	r, substations := seeded.NewRandom(w.options.Seed, lossGroupStream), slices.Clone(w.model.Substations)
	groupCount := min(w.lossGroupCount, max(1, int(w.durationS/(4*gridLossWindowS))))
	for group := range groupCount {
		center := locateBus(w.model, w.getBus(seeded.DrawElement(r, substations...)))
		getDistance := func(s grid.Substation) float64 { return squareDistance(locateBus(w.model, w.getBus(s)), center) }
		slices.SortStableFunc(substations, func(a, b grid.Substation) int {
			return cmp.Compare(getDistance(a), getDistance(b))
		})
		var sources []string
		for _, substation := range substations {
			if len(sources) > len(w.model.Sources)/12 {
				break
			}
			for _, source := range substation.Sources {
				sources = append(sources, w.model.Sources[source].ID)
			}
		}
		events = append(events, scenario.Event{
			AtS:  w.durationS * 0.6 * (float64(group) + r.DrawUniform(0.1, 0.5)) / float64(groupCount),
			Type: scenario.SourceLoss, ForS: w.durationS * r.DrawUniform(0.2, 0.4),
			Sources: sources[:min(len(sources), max(gridLossSourceCount, len(w.model.Sources)/10))],
		})
	}
	return events
}
