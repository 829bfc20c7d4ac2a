package procedure

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// maxMarkErrorS is the most by which a careless mark precedes or follows its move.
const maxMarkErrorS = 30

// listWorkPositions returns the positions of a job on sw: off normal, and often back again.
func listWorkPositions(random seeded.Random, device *grid.Switch) []string {
	positions := []string{scenario.PositionOpen, scenario.PositionClosed}
	if device.NormallyOpen {
		positions[0], positions[1] = positions[1], positions[0]
	}
	return positions[:seeded.DrawElement(random, 1, 2, 2)]
}

// DrawOrder returns a job on sw from startS on, with one switching order for each move by hand. The crew may mark the
// move too, leave it undone, begin before the order is open, or leave the order open. It moves even if that is refused.
func DrawOrder(random seeded.Random, model *grid.Model, startS float64, sw grid.SwitchIndex) (events []scenario.Event) {
	device := &model.Switches[sw]
	for _, position := range listWorkPositions(random, device) {
		order := scenario.Event{
			AtS: startS, Type: scenario.Operator, Action: scenario.ActionOpenOrder,
			Switches: []string{device.ID}, Position: position, ForS: random.DrawLogUniform(1, 20),
		}
		move := scenario.Event{Type: scenario.ManualSwitch, Switches: order.Switches, Position: position}
		move.AtS = startS + order.ForS*random.DrawUniform(seeded.DrawElement(random, -0.3, 0.2, 0.2, 0.2), 0.9)
		// A close of a tie by hand makes a loop unless a side is dead, which the crew does not check.
		switch isLoop := device.NormallyOpen && position == scenario.PositionClosed; {
		case random.DrawBool(0.15), isLoop && random.DrawBool(0.5):
		case random.DrawBool(0.3):
			events = append(events, ListMoveByHandEvents(model, move, random.DrawUniform(0, 0.1*order.ForS))...)
		default:
			events = append(events, move)
		}
		if startS += order.ForS + random.DrawLogUniform(0.3, 10); random.DrawBool(0.1) {
			order.ForS = 0
			return append(events, order)
		}
		events = append(events, order)
	}
	return events
}

// DrawUndeclaredWork returns a job on sw from startS on, with no order. Each mark is early, late or missing.
func DrawUndeclaredWork(
	random seeded.Random, model *grid.Model, startS float64, sw grid.SwitchIndex,
) (events []scenario.Event) {
	for _, position := range listWorkPositions(random, &model.Switches[sw]) {
		errorS := seeded.DrawElement(random, -1.0, 1) * random.DrawLogUniform(0.1, maxMarkErrorS)
		move := scenario.Event{
			AtS: startS + max(-errorS, 0), Type: scenario.ManualSwitch,
			Switches: []string{model.Switches[sw].ID}, Position: position,
		}
		if random.DrawBool(0.15) {
			events = append(events, move)
		} else {
			events = append(events, ListMoveByHandEvents(model, move, errorS)...)
		}
		startS = move.AtS + max(errorS, 0) + random.DrawUniform(1, 10)
	}
	return events
}
