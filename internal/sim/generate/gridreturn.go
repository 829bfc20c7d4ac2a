package generate

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The times of a grid's loss and return are fractions of the storm's duration.
const (
	gridLossTime = 0.01
	// By batteryEndTime the breakers have opened, and every controller stops until its supply returns.
	batteryEndTime  = 0.1
	firstReturnTime = 1.0 / 6
	// resumeTime follows the first returns, which must cause no close until then.
	resumeTime = 0.22
	// allowanceShare of its normal load is what a source may supply after its return.
	allowanceShare = 0.8
)

// drawGridReturn returns the loss of every source, and their return in blocks of neighboring substations.
// While the controllers are down, an operator sets an allowance for each source.
func (w *weather) drawGridReturn() (events []scenario.Event) {
	if w.returnBlockCount == 0 {
		return nil
	}
	substations := slices.Clone(w.model.Substations)
	slices.SortStableFunc(substations, func(a, b grid.Substation) int {
		return cmp.Compare(w.progress[w.getBus(a)], w.progress[w.getBus(b)])
	})
	blockCount := min(w.returnBlockCount, len(substations))
	for block := range blockCount {
		returnS := w.durationS * (firstReturnTime + (1-firstReturnTime)*float64(block)/float64(blockCount))
		members := substations[block*len(substations)/blockCount : (block+1)*len(substations)/blockCount]
		events = append(events, w.buildBlockEvents(members, returnS)...)
	}
	return append(events, scenario.Event{
		AtS: resumeTime * w.durationS, Type: scenario.Operator, Action: scenario.ActionResumeClosing,
	})
}

func (w *weather) buildBlockEvents(substations []grid.Substation, returnS float64) (events []scenario.Event) {
	lossS, stopS := gridLossTime*w.durationS, batteryEndTime*w.durationS
	loss := scenario.Event{AtS: lossS, Type: scenario.SourceLoss, ForS: returnS - lossS}
	stop := scenario.Event{AtS: stopS, Type: scenario.ControllerKill, ForS: returnS - stopS}
	for position, substation := range substations {
		for _, sw := range substation.Switches {
			if s := &w.model.Switches[sw]; s.Remote {
				stop.Switches = append(stop.Switches, s.ID)
			}
		}
		// The allowances are spread over the time before the return.
		allowanceS := returnS - (firstReturnTime-batteryEndTime)*w.durationS*(1-float64(position)/float64(2*len(substations)))
		for _, index := range substation.Sources {
			source := &w.model.Sources[index]
			loss.Sources = append(loss.Sources, source.ID)
			events = append(events, scenario.Event{
				AtS: allowanceS, Type: scenario.Operator, Action: scenario.ActionSetAllowance,
				Sources: []string{source.ID}, KW: new(math.Round(allowanceShare * w.sumNormalLoadKW(source))),
			})
		}
	}
	if events = append(events, loss); len(stop.Switches) > 0 {
		events = append(events, stop)
	}
	return events
}

func (w *weather) sumNormalLoadKW(source *grid.Source) (loadKW float64) {
	for _, feeder := range source.Feeders {
		for _, segment := range w.model.Feeders[feeder].Segments {
			loadKW += w.model.Segments[segment].KW
		}
	}
	return loadKW
}
