package opendss

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/importer/dss"
	"fenmark.example/fenmark/internal/util/input"
)

// solvedTapProperty stands for the tap that a Solve leaves. Its value is the number of a winding, and the tap.
const solvedTapProperty = "(solved tap)"

// controlTime is the point within a Solve, which is Property.Command, at which the controls with delayS act.
type controlTime struct {
	dss.Property
	delayS float64
}

// scriptEndTime follows every control of the script.
var scriptEndTime = controlTime{dss.Property{Command: math.MaxInt}, math.Inf(1)}

func compareControlTimes(a, b controlTime) int {
	return cmp.Or(cmp.Compare(a.Command, b.Command), cmp.Compare(a.delayS, b.delayS))
}

func (c *circuit) isReplay() bool { return c.stopTime != scriptEndTime }

// newReplay returns the circuit at stopTime, with its own objects and problems.
func (c *circuit) newReplay(stopTime controlTime) *circuit {
	earlier := newCircuit(c.script.CutAfter(stopTime.Command), &input.Error{}, func(string, ...string) {})
	earlier.stopTime, earlier.capacitorStates = stopTime, c.capacitorStates
	return earlier
}

// replaySolves solves the circuit as it was at each Solve that later commands change, and before each delayed move
// of a SwtControl. It writes the taps and capacitor states into the script. Those last until a control or a command
// moves them.
func (c *circuit) replaySolves() {
	const maxReplayCount = 8
	solves := c.listReplayTimes()
	if len(solves) > maxReplayCount {
		c.addNote(fmt.Sprintf("assumed: only the last %d Solve commands and SwtControl delays move taps and capacitors",
			maxReplayCount))
		solves = solves[len(solves)-maxReplayCount:]
	}
	for _, solve := range solves {
		earlier := c.newReplay(solve)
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
			originalByCopy[r.branch.Object].InsertProperty(solve.Property)
		}
		for _, k := range earlier.capacitors {
			solve.Name, solve.Value = "states", ""
			for _, isClosed := range k.capacitor.steps {
				solve.Value += map[bool]string{true: "1 ", false: "0 "}[isClosed]
			}
			originalByCopy[k.capacitor.Object].InsertProperty(solve.Property)
		}
	}
}

// listReplayTimes returns, in order, the times after which a circuit with a regulator or capacitor control changes.
func (c *circuit) listReplayTimes() []controlTime {
	firstControl := slices.IndexFunc(c.script.Objects, func(o *dss.Object) bool {
		return o.Class == "regcontrol" || o.Class == "capcontrol"
	})
	if firstControl < 0 {
		return nil
	}
	times, whole := listSupersededSolves(c.script), c.newReplay(scriptEndTime)
	whole.readOptions()
	for _, object := range whole.script.Objects {
		if object.Class == "swtcontrol" {
			times = append(times, whole.insertDeviceMoves(object)...)
		}
	}
	times = slices.DeleteFunc(times, func(t controlTime) bool {
		return t.Command < c.script.Objects[firstControl].Command
	})
	slices.SortStableFunc(times, compareControlTimes)
	return slices.CompactFunc(times, func(a, b controlTime) bool { return compareControlTimes(a, b) == 0 })
}

// listSupersededSolves returns the end of each Solve that has a change between it and the next Solve.
func listSupersededSolves(script *dss.Script) (solves []controlTime) {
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
		if p.Name != dss.SolveOption {
			continue
		}
		if index, _ := slices.BinarySearch(changes, p.Command+1); index < lastIndex {
			solves, lastIndex = append(solves, controlTime{p, math.Inf(1)}), index
		}
	}
	return solves
}
