package console

import (
	"cmp"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/wording"
)

// repairObstacles holds what the dead segments, and the switches at them, need besides repairs.
type repairObstacles struct {
	// ofSegments keep a segment dead, and ofReleases delay a plan that supplies it.
	ofSegments, ofReleases map[grid.SegmentIndex]advice.RepairObstacle
	ofSwitches             map[grid.SwitchIndex]advice.RepairObstacle
}

var (
	noPathObstacle = advice.RepairObstacle{
		Cause: plan.CauseNoPath, Phrase: "a supply path that automation may close, within every limit, to",
	}
	allowanceObstacle = advice.RepairObstacle{
		Cause: plan.CauseNoPath, Phrase: "a supply path that automation may close, within every limit and allowance, to",
	}
	reservationObstacle = advice.RepairObstacle{
		Cause: advice.CauseOrder, Phrase: "the end of a switching order, which reserves the capacity behind",
	}
	pendingObstacle = advice.RepairObstacle{Cause: advice.CauseRestoring, Phrase: "a plan that needs no repair, for"}
)

func newRepairObstacles() repairObstacles {
	return repairObstacles{
		ofSegments: map[grid.SegmentIndex]advice.RepairObstacle{},
		ofReleases: map[grid.SegmentIndex]advice.RepairObstacle{},
		ofSwitches: map[grid.SwitchIndex]advice.RepairObstacle{},
	}
}

func (s feederSurveyor) findRepairObstacles() repairObstacles {
	if len(s.deadSegments) == 0 && !s.current.IsSourceLost(s.model.Feeders[s.feeder].Source) {
		return repairObstacles{}
	}
	found := newRepairObstacles()
	for _, segment := range s.deadSegments {
		putObstacle(found.ofSegments, segment, s.advisor.FindSegmentObstacle(segment))
		putObstacle(found.ofReleases, segment, s.advisor.FindReleaseObstacle(segment))
		for _, sw := range s.model.Segments[segment].Switches {
			if device := &s.model.Switches[sw]; device.Remote || device.Heads != grid.None {
				putObstacle(found.ofSwitches, sw, s.advisor.FindSwitchObstacle(sw))
			}
		}
	}
	if feeder := &s.model.Feeders[s.feeder]; s.current.IsSourceLost(feeder.Source) {
		putObstacle(found.ofSwitches, feeder.Breaker, s.advisor.FindSwitchObstacle(feeder.Breaker))
	}
	for _, segment := range s.deadSegments {
		if s.leaderCauses[segment] == advice.CauseOrder && !s.current.IsUnderOrder(segment) && s.current.CountOrders() > 0 {
			s.expireBy(s.wallTime.Add(distantReadLifetime)) // That order may be on any feeder.
			found.addReservation(s.current, segment)
		}
	}
	return found
}

// addReservation follows the leader's answer that only the reservation of an order keeps segment dead.
func (o repairObstacles) addReservation(current *state.State, segment grid.SegmentIndex) {
	for _, sw := range current.Model.Segments[segment].Switches {
		device, obstacle := &current.Model.Switches[sw], reservationObstacle
		if device.Remote && device.NormallyOpen && !current.IsClosed(sw) && o.ofSwitches[sw].Cause == "" {
			obstacle.Element = device.ID
			o.ofSwitches[sw] = obstacle
		}
	}
}

func putObstacle[Key comparable](obstacles map[Key]advice.RepairObstacle, key Key, obstacle advice.RepairObstacle) {
	if obstacle.Cause != "" {
		obstacles[key] = obstacle
	}
}

// removeObstacles returns actual without the holds, modes, allowances and switch failures, which can end long before a
// repair does. Tags stay, since they stand for other work. It returns nil if there is nothing to remove.
func (o repairObstacles) removeObstacles(actual repair.State) *repair.State {
	if len(o.ofSegments)+len(o.ofSwitches)+len(actual.AllowancesKW) == 0 {
		return nil
	}
	unobstructed := actual
	unobstructed.AllowancesKW = nil
	unobstructed.IsTagged = func(segment grid.SegmentIndex) bool {
		return o.ofSegments[segment].Cause == advice.CauseTagged
	}
	unobstructed.IsOperable = func(sw grid.SwitchIndex) bool {
		return actual.IsOperable(sw) || o.ofSwitches[sw].Cause != ""
	}
	return &unobstructed
}

// describeWaiting sets the waiting customers and the obstacles of described, which is the repair of entry.
func (input *rankingInput) describeWaiting(model *grid.Model, entry repair.Entry, described *fenmarkv1.Repair) {
	var found []advice.RepairObstacle
	fault := input.faults[entry.Fault].segments
	addSwitches := func(segments []grid.SegmentIndex, isRelevant func(grid.SwitchIndex) bool) {
		for _, segment := range segments {
			for _, sw := range model.Segments[segment].Switches {
				if obstacle, exists := input.obstacles.ofSwitches[sw]; exists && isRelevant(sw) {
					found = append(found, obstacle)
				}
			}
		}
	}
	for _, segment := range entry.Unrestored {
		if obstacle, exists := input.obstacles.ofSegments[segment]; exists {
			found = append(found, obstacle)
		}
	}
	addSwitches(slices.Concat(fault, entry.Unrestored), func(sw grid.SwitchIndex) bool {
		return !input.isClosed(sw) && !model.Switches[sw].NormallyOpen
	})
	if len(found) == 0 {
		addSwitches(entry.Unrestored, func(grid.SwitchIndex) bool { return true })
	}
	addForSegments := func(segments []grid.SegmentIndex, obstacle advice.RepairObstacle) {
		for _, segment := range segments {
			obstacle.Element = model.SegmentID(segment)
			found = append(found, obstacle)
		}
	}
	if len(found) == 0 && len(input.allowancesKW) > 0 {
		addForSegments(entry.Unrestored, allowanceObstacle)
	} else if len(found) == 0 {
		addForSegments(entry.Unrestored, noPathObstacle)
	}
	addForSegments(entry.Pending, pendingObstacle)
	for _, segment := range slices.Concat(fault, entry.Pending) {
		if obstacle, exists := input.obstacles.ofReleases[segment]; exists {
			found = append(found, obstacle)
		}
	}
	for _, segment := range slices.Concat(entry.Unrestored, entry.Pending) {
		described.WaitingCustomers += int32(model.Segments[segment].Customers)
	}
	described.Obstacles = mergeObstacles(found)
}

// mergeObstacles returns one obstacle for each phrase, with all of its elements.
func mergeObstacles(found []advice.RepairObstacle) (merged []*fenmarkv1.Repair_Obstacle) {
	slices.SortFunc(found, func(a, b advice.RepairObstacle) int {
		return cmp.Or(cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Phrase, b.Phrase), cmp.Compare(a.Element, b.Element))
	})
	for found = slices.Compact(found); len(found) > 0; {
		first := found[0]
		var elements []string
		for ; len(found) > 0 && found[0].Phrase == first.Phrase; found = found[1:] {
			elements = append(elements, found[0].Element)
		}
		text := first.Phrase
		if first.Element != "" {
			text += " " + wording.JoinNames(elements)
		}
		merged = append(merged, &fenmarkv1.Repair_Obstacle{Cause: first.Cause, Text: text})
	}
	return merged
}
