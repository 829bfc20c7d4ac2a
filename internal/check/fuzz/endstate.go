package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// minInoperableDelayS is the uplink delay from which a switch is not operable.
const minInoperableDelayS = 0.5

// endState is the plant at the end of a trace.
type endState struct {
	// isSilent includes a switch with no controller.
	isClosed, isSilent, isStuck []bool
	faultCounts                 map[grid.SegmentIndex]int
}

func readEndState(model *grid.Model, played *scenario.Scenario, records []trace.Record) *endState {
	count := len(model.Switches)
	end := &endState{listNormalPositions(model), make([]bool, count), make([]bool, count), map[grid.SegmentIndex]int{}}
	for index, s := range model.Switches {
		end.isSilent[index] = !s.Remote
	}
	for i := range records {
		switch r := &records[i]; r.Type {
		case trace.TypeSwitch:
			end.isClosed[model.SwitchByID[r.Switch]] = r.Position == trace.Closed
		case trace.TypeFault:
			end.faultCounts[model.GetSegmentOfBus(r.Bus)]++
		case trace.TypeFaultCleared:
			end.faultCounts[model.GetSegmentOfBus(r.Bus)]--
		case trace.TypeFailureStart:
			if e := &played.Events[r.Event]; e.ForS == 0 && (e.Type != scenario.RadioDelay || e.DelayS >= minInoperableDelayS) {
				for _, sw := range e.ResolveSwitches(model) {
					end.isSilent[sw], end.isStuck[sw] = end.isSilent[sw] || silencesControllers(e), end.isStuck[sw] || e.Type == scenario.SwitchStuck
				}
			}
		}
	}
	return end
}

func (e *endState) isOperable(sw grid.SwitchIndex) bool { return !e.isSilent[sw] && !e.isStuck[sw] }

func listNormalPositions(model *grid.Model) (isClosed []bool) {
	for _, s := range model.Switches {
		isClosed = append(isClosed, !s.NormallyOpen)
	}
	return isClosed
}

func silencesControllers(e *scenario.Event) bool {
	return slices.Contains([]string{
		scenario.RadioDown, scenario.UplinkDown, scenario.RadioDelay, scenario.ControllerKill, scenario.ControllerPause,
	}, e.Type)
}
