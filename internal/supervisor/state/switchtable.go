package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/memory"
	"fenmark.example/fenmark/internal/zone"
)

// initialLateralRecord is the record of each switch of an ordinary lateral until its first change. Its Index is unset.
var initialLateralRecord = &statepb.Switch{Index: grid.None, Closed: true}

// switchTable holds the records of the switches. Three quarters of them are fuses of laterals, and few of those ever
// change, so they get a record of their own only then. Every other record is changed in place.
type switchTable struct {
	records []*statepb.Switch // by switch
	// outerRecords backs the records of the switches outside the ordinary laterals.
	outerRecords []statepb.Switch
	// changedLaterals lists the other switches that have their own record.
	changedLaterals []grid.SwitchIndex
}

func newSwitchTable(model *grid.Model, laterals zone.LateralIndex) switchTable {
	t := switchTable{records: slices.Repeat([]*statepb.Switch{initialLateralRecord}, len(model.Switches))}
	var outerSwitches []int32
	for sw := range model.Switches {
		if !laterals.ContainsSwitch(&model.Switches[sw]) {
			outerSwitches = append(outerSwitches, int32(sw))
		}
	}
	t.outerRecords = make([]statepb.Switch, len(outerSwitches))
	for index, sw := range outerSwitches {
		t.outerRecords[index] = statepb.Switch{Index: sw, Closed: !model.Switches[sw].NormallyOpen}
		t.records[sw] = &t.outerRecords[index]
	}
	return t
}

// copyRecord returns the record of sw, with its Index.
func (t *switchTable) copyRecord(sw grid.SwitchIndex) statepb.Switch {
	record := *t.records[sw]
	record.Index = int32(sw)
	return record
}

func (t *switchTable) putRecord(record *statepb.Switch) {
	sw := grid.SwitchIndex(record.Index)
	if t.records[sw] == initialLateralRecord {
		t.records[sw], t.changedLaterals = new(statepb.Switch), append(t.changedLaterals, sw)
	}
	*t.records[sw] = *record
}

func (t *switchTable) clone(tables *memory.Recycler) switchTable {
	c := switchTable{
		memory.CloneSlice(tables, t.records), memory.CloneSlice(tables, t.outerRecords), slices.Clone(t.changedLaterals),
	}
	tables.GetPool().RunRanges(len(c.outerRecords), func(start, end int) {
		for index := start; index < end; index++ {
			c.records[c.outerRecords[index].Index] = &c.outerRecords[index]
		}
	})
	for _, sw := range c.changedLaterals {
		c.records[sw] = new(*c.records[sw])
	}
	return c
}
