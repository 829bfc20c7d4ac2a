package virtual

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
)

// The plant keeps its network, so an edit adds only buses with no load, and closed switches with no controller.

// applyModelEdit submits the network with the edits that are in force after action.
func (s *simulation) applyModelEdit(action driver.Action) {
	if s.modelEdits = slices.DeleteFunc(s.modelEdits, func(edit *scenario.Event) bool { return edit == action.Event }); !action.End {
		s.modelEdits = append(s.modelEdits, action.Event)
	}
	s.submitModel(s.buildEditedNetwork())
}

func (s *simulation) buildEditedNetwork() *grid.Network {
	network := s.model.Network()
	for _, edit := range s.modelEdits {
		if edit.Mode == scenario.ModeRemoveTie {
			network.Switches = slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool {
				return record.NormallyOpen && slices.Contains(edit.Switches, record.ID)
			})
		} else if edit.Bus != "" {
			addManualSwitch(network, edit.Bus, edit.Mode)
		}
	}
	return network
}

// addManualSwitch joins a new bus to bus. With scenario.ModeSplit, the first line that leaves bus moves to the new one.
func addManualSwitch(network *grid.Network, bus, mode string) {
	id := bus + "-" + mode
	if slices.ContainsFunc(network.Buses, func(record grid.BusRecord) bool { return record.ID == id }) {
		return
	}
	original := network.Buses[slices.IndexFunc(network.Buses, func(r grid.BusRecord) bool { return r.ID == bus })]
	fields := grid.BusPhaseFields{Phases: original.Phases, KV: original.KV}
	network.Buses = append(network.Buses, grid.BusRecord{ID: id, BusPhaseFields: fields})
	network.Switches = append(network.Switches, grid.SwitchRecord{
		ID: id, From: bus, To: id, Remote: new(false), Conductors: grid.Conductors{Phases: fields.Phases},
	})
	if index := slices.IndexFunc(network.Lines, func(line grid.LineRecord) bool { return line.From == bus }); index >= 0 && mode == scenario.ModeSplit {
		network.Lines[index].From = id
	}
}

// extendRepairReport adds to a repair report the other parts of the plant's segment in the supervisor's model. It returns any other request unchanged.
func (s *simulation) extendRepairReport(request proto.Message, model *grid.Model) proto.Message {
	report, isRepair := request.(*fenmarkv1.ReportRepairRequest)
	if !isRepair {
		return request
	}
	report = proto.CloneOf(report)
	for i := range model.Switches {
		device := &model.Switches[i]
		if _, isInPlant := s.model.SwitchByID[device.ID]; !isInPlant && s.model.GetSegmentOfBus(model.Buses[device.Buses[grid.From]].ID) == s.model.GetSegmentOfBus(report.Bus) {
			report.MoreBuses = append(report.MoreBuses, model.SegmentID(device.Segments[grid.From]), model.SegmentID(device.Segments[grid.To]))
		}
	}
	return report
}

// omitAddedSwitches removes from the answer to a query the switches that the plant lacks.
func (s *simulation) omitAddedSwitches(answer proto.Message) {
	if states, isQuery := answer.(*fenmarkv1.GetSwitchStatesResponse); isQuery && s.modelEdits != nil {
		states.Switches = slices.DeleteFunc(states.Switches, func(state *fenmarkv1.SwitchState) bool {
			_, isInPlant := s.model.SwitchByID[state.Id]
			return !isInPlant
		})
	}
}

// registerModelRequest returns the id for a request to commit next.
func (s *simulation) registerModelRequest(next *grid.Model) uint64 {
	var removed []string
	for i := range s.model.Switches {
		if _, isKept := next.SwitchByID[s.model.Switches[i].ID]; !isKept {
			removed = append(removed, s.model.Switches[i].ID)
		}
	}
	s.removedSwitches = append(s.removedSwitches, removed)
	return reorderRequestID - uint64(len(s.removedSwitches)-1)
}
