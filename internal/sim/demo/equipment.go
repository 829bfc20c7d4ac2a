package demo

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Two feeders have a substation of their own, and show a reclose, a blown fuse and the loss of that substation.
const (
	reclosingFeederID = "f8"
	fusedFeederID     = "f11"
	lostSubstationID  = "sub3"
	lateralBusID      = fusedFeederID + "-lateral"

	// The events repeat every equipmentPeriodS, at these times.
	equipmentPeriodS  = 120
	temporaryFaultS   = 9
	lateralFaultS     = 23
	lateralRepairS    = 29
	sourceLossS       = 33
	sourceLossLengthS = 24
)

var equipmentFeederIDs = []string{reclosingFeederID, fusedFeederID}

// addEquipment moves the two feeders to their substation, and adds the reclosing and the fused lateral.
func addEquipment(network *grid.Network) {
	findBreaker := func(feederID string) *grid.SwitchRecord {
		feeder := slices.IndexFunc(network.Feeders, func(f grid.FeederRecord) bool { return f.ID == feederID })
		return &network.Switches[slices.IndexFunc(network.Switches, func(s grid.SwitchRecord) bool {
			return s.ID == network.Feeders[feeder].Breaker
		})]
	}
	addBusBeside := func(bus grid.BusRecord, neighborID string) {
		const offsetKM = 0.2
		index := slices.IndexFunc(network.Buses, func(b grid.BusRecord) bool { return b.ID == neighborID })
		neighbor := network.Buses[index]
		bus.X, bus.Y = new(*neighbor.X+offsetKM), new(*neighbor.Y+offsetKM)
		network.Buses = append(network.Buses, bus)
	}
	reclosing, fused := findBreaker(reclosingFeederID), findBreaker(fusedFeederID)
	source := network.Sources[0]
	source.ID, source.Bus, source.Substation = "t5", "t5-bus", lostSubstationID
	network.Sources = append(network.Sources, source)
	addBusBeside(grid.BusRecord{ID: source.Bus}, fused.From)
	reclosing.From, fused.From = source.Bus, source.Bus
	reclosing.RecloseS = []float64{2}
	addBusBeside(grid.BusRecord{ID: lateralBusID, KW: 120, KVAR: 35, Customers: 30}, fused.To)
	network.Switches = append(network.Switches,
		grid.SwitchRecord{ID: fusedFeederID + "-fuse", Kind: grid.Fuse.String(), From: fused.To, To: lateralBusID})
}

// listEquipmentEvents returns the events of the period that begins at startS.
func listEquipmentEvents(startS float64) []scenario.Event {
	return []scenario.Event{
		{AtS: startS + temporaryFaultS, Type: scenario.Fault, Bus: reclosingFeederID + "-b1", ClearsAfter: 1},
		{AtS: startS + lateralFaultS, Type: scenario.Fault, Bus: lateralBusID},
		{AtS: startS + lateralRepairS, Type: scenario.Repair, Bus: lateralBusID},
		{AtS: startS + sourceLossS, Type: scenario.SourceLoss, Substation: lostSubstationID, ForS: sourceLossLengthS},
	}
}
