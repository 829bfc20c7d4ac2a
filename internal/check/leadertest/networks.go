package leadertest

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// ChainFeeders gives the feeders the ties a4 (ab) b2 and b2 (bc) c1.
func ChainFeeders(network *grid.Network) {
	network.Buses = append(network.Buses, grid.BusRecord{ID: "b2", KW: 1000})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", From: "b1", To: "b2"})
	ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" })(network)
	ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.ID, record.From = "bc", "b2" })(network)
}

// buildNetwork returns the feeder a1 to a4, with ties from a4 to the feeders b1 and c1. Each bus draws 1,000 kW.
func buildNetwork() *grid.Network {
	network := &grid.Network{}
	for _, name := range []string{"a", "b", "c"} {
		network.Sources = append(network.Sources, grid.SourceRecord{ID: name, Bus: name + "0", KV: 12.47})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: name, Breaker: name + "-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: name + "0"}, grid.BusRecord{ID: name + "1", KW: 1000})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: name + "-cb", Kind: "breaker", From: name + "0", To: name + "1"})
	}
	for _, id := range []string{"a12", "a23", "a34"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "a" + id[2:], KW: 1000})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: id, From: id[:2], To: "a" + id[2:]})
	}
	network.Switches = append(network.Switches,
		grid.SwitchRecord{ID: "ab", From: "a4", To: "b1", NormallyOpen: true}, grid.SwitchRecord{ID: "ac", From: "a4", To: "c1", NormallyOpen: true})
	return network
}

func ChangeSwitch(id string, change func(*grid.SwitchRecord)) func(*grid.Network) {
	return func(network *grid.Network) {
		change(&network.Switches[slices.IndexFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == id })])
	}
}

func RemoveLineTests(network *grid.Network) {
	for i := range network.Switches {
		network.Switches[i].LineTest = new(false)
	}
}

func AddFusedLateral(parentBus, bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		AddLateral(parentBus, bus)(network)
		ChangeSwitch("s-"+bus, func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) })(network)
	}
}

// MakeManual removes the controller of a switch, and gives it a kind. A recloser with no controller is a fuse.
func MakeManual(id, kind string) func(*grid.Network) {
	return ChangeSwitch(id, func(record *grid.SwitchRecord) { record.Remote, record.Kind = new(false), kind })
}

// AddThreeLaterals gives a2 the fused laterals x, y and z, of 100, 900 and 400 kW and a tenth as many customers.
func AddThreeLaterals(network *grid.Network) {
	for index, kw := range []float64{100, 900, 400} {
		AddFusedLateral("a2", "xyz"[index:index+1])(network)
		added := &network.Buses[len(network.Buses)-1]
		added.KW, added.KVAR, added.Customers = kw, 0, int(kw/10)
	}
}

// RateBackup rates feeder b, and leaves feeder c no room.
func RateBackup(ratingKVA float64) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Feeders[1].RatingKVA, network.Feeders[2].RatingKVA = ratingKVA, 1050
	}
}

var RemoveLineTestOfAB = ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.LineTest = new(false) })

// ShareSource moves feeder b to source a.
func ShareSource(network *grid.Network) {
	ChangeSwitch("b-cb", func(record *grid.SwitchRecord) { record.From = "a0" })(network)
	network.Sources = slices.Delete(network.Sources, 1, 2)
	network.Buses = slices.DeleteFunc(network.Buses, func(bus grid.BusRecord) bool { return bus.ID == "b0" })
}

func RemoveTieAC(network *grid.Network) {
	network.Switches = slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "ac" })
}

var AddRecloser = ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" })

// ConvertToFuses gives each recloser with no controller the kind "fuse".
func ConvertToFuses(network *grid.Network) {
	for index := range network.Switches {
		if record := &network.Switches[index]; record.Kind == "recloser" && record.Remote != nil && !*record.Remote {
			record.Kind, record.Remote, record.LineTest = "fuse", nil, nil
		}
	}
}

// AddReclosing gives each switch of ids two dead times of 2 s, and no line test.
func AddReclosing(ids ...string) func(*grid.Network) {
	return func(network *grid.Network) {
		for _, id := range ids {
			ChangeSwitch(id, func(record *grid.SwitchRecord) {
				record.RecloseS, record.LineTest = []float64{2, 2}, new(false)
				if record.Kind != "breaker" {
					record.Kind = "recloser"
				}
			})(network)
		}
	}
}

func LimitBackup(network *grid.Network) { network.Feeders[1].RatingKVA = 1500 }

// AddTap adds the bus "lateral" behind the switch "tap".
func AddTap(from string) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "lateral", KW: 100})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "tap", From: from, To: "lateral"})
	}
}

// AddMotorSwitch gives the switch a start interlock, and an open of 3 s.
func AddMotorSwitch(id string) func(*grid.Network) {
	return ChangeSwitch(id, func(record *grid.SwitchRecord) {
		record.Interlock, record.LineTest, record.OpenMS = grid.InterlockStart.String(), new(false), new(3000.0)
	})
}

// AddStormEquipment adds the segment b2 behind a manual switch, and c2 and c3 behind switches with controllers.
func AddStormEquipment(network *grid.Network) {
	for _, id := range []string{"b2", "c2", "c3"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: id, KW: 100})
	}
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", From: "b1", To: "b2", Remote: new(false)},
		grid.SwitchRecord{ID: "c12", From: "c1", To: "c2", Kind: "recloser"},
		grid.SwitchRecord{ID: "c23", From: "c2", To: "c3"})
}

// ExtendOnlyBackup moves the tie ab to a segment b2 behind b1, and removes the tie ac.
func ExtendOnlyBackup(network *grid.Network) {
	network.Buses = append(network.Buses, grid.BusRecord{ID: "b2", KW: 100})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", From: "b1", To: "b2"})
	ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" })(network)
	network.Switches = slices.DeleteFunc(
		network.Switches,
		func(record grid.SwitchRecord) bool { return record.ID == "ac" },
	)
}

func RemoveController(id string) func(*grid.Network) {
	return ChangeSwitch(id, func(record *grid.SwitchRecord) { record.Remote = new(false) })
}

// AddLateral joins a new bus to parentBus through the switch "s-" + bus.
func AddLateral(parentBus, bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: bus, KW: 100, Customers: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-" + bus, From: parentBus, To: bus})
	}
}

func KeepLineTests(ids ...string) func(*grid.Network) {
	return func(network *grid.Network) {
		RemoveLineTests(network)
		for _, id := range ids {
			ChangeSwitch(id, func(record *grid.SwitchRecord) { record.LineTest = nil })(network)
		}
	}
}

func AddLateralOfKindFuse(parentBus, bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		AddLateral(parentBus, bus)(network)
		ChangeSwitch("s-"+bus, func(record *grid.SwitchRecord) { record.Kind = "fuse" })(network)
	}
}
