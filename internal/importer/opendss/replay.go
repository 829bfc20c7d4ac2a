package opendss

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/importer/dss"
	"fenmark.example/fenmark/internal/util/input"
)

// solvedTapProperty stands for the tap that a Solve leaves. Its value is the number of a winding, and the tap.
const solvedTapProperty = "(solved tap)"

// replaySolves solves the circuit as it was at each Solve that later commands change, and writes the taps and
// capacitor states into the script. Those last until a control or a command moves them.
func (c *circuit) replaySolves() {
	const maxReplayCount = 8
	solves := listSupersededSolves(c.script)
	if len(solves) > maxReplayCount {
		c.addNote(fmt.Sprintf("assumed: only the last %d Solve commands move taps and capacitors", maxReplayCount))
		solves = solves[len(solves)-maxReplayCount:]
	}
	for _, solve := range solves {
		earlier := newCircuit(c.script.CutAfter(solve.Command), &input.Error{}, func(string, ...string) {})
		if !earlier.runStages(earlier.readObjects, earlier.traceSupply, earlier.solveControls) {
			c.addNote("warning: Solve commands whose circuit cannot be solved move no tap or capacitor",
				fmt.Sprintf("%v (%s)", solve.Location, earlier.problems.Problems[0]))
			continue
		}
		originalByCopy := map[*dss.Object]*dss.Object{}
		for index, object := range earlier.script.Objects {
			originalByCopy[object] = c.script.Objects[index]
		}
		for _, r := range earlier.regulators {
			solve.Name = solvedTapProperty
			solve.Value = fmt.Sprint(r.winding+1, r.branch.transformer.windings[r.winding].tap)
			originalByCopy[r.branch.Object].InsertProperty(solve)
		}
		for _, k := range earlier.capacitors {
			solve.Name, solve.Value = "states", ""
			for _, isClosed := range k.capacitor.steps {
				solve.Value += map[bool]string{true: "1 ", false: "0 "}[isClosed]
			}
			originalByCopy[k.capacitor.Object].InsertProperty(solve)
		}
	}
}

// listSupersededSolves returns each Solve that has a control to run, and a change between it and the next Solve.
func listSupersededSolves(script *dss.Script) (solves []dss.Property) {
	firstControl := slices.IndexFunc(script.Objects, func(o *dss.Object) bool {
		return o.Class == "regcontrol" || o.Class == "capcontrol"
	})
	if firstControl < 0 {
		return nil
	}
	var changes []int
	for _, object := range script.Objects {
		for _, p := range object.Properties {
			changes = append(changes, p.Command)
		}
	}
	for _, p := range script.Options {
		if p.Name != dss.SolveOption {
			changes = append(changes, p.Command)
		}
	}
	slices.Sort(changes)
	lastIndex := len(changes)
	for _, p := range slices.Backward(script.Options) {
		if p.Name != dss.SolveOption || p.Command < script.Objects[firstControl].Command {
			continue
		}
		if index, _ := slices.BinarySearch(changes, p.Command+1); index < lastIndex {
			solves, lastIndex = append(solves, p), index
		}
	}
	slices.Reverse(solves)
	return solves
}
