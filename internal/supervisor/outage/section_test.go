package outage

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// unverifiedRecords is a network in its normal state, in which a forgotten command may close each open switch.
type unverifiedRecords struct{ model *grid.Model }

func (r unverifiedRecords) GetSwitchRecord(sw grid.SwitchIndex) timeline.SwitchRecord {
	record := timeline.SwitchRecord{IsClosed: !r.model.Switches[sw].NormallyOpen}
	record.Events = []switchio.Event{{Sequence: 1, Closed: record.IsClosed, Live: [2]bool{true, true}}}
	if !record.IsClosed {
		record.Command = &timeline.Command{CanClose: true, CanOpen: true, Target: grid.None, SettledAt: time.Minute}
	}
	return record
}

func (r unverifiedRecords) IsUndisturbed(grid.SwitchIndex) bool { return false }

func TestUnverifiedTiesDoNotJoinLiveFeeders(t *testing.T) {
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	expected := model.Feeders[0].Segments
	view := NewView(timeline.New(model, timeline.Settings{}, unverifiedRecords{model}, new(int)), nil)
	if section := view.ListSection(expected[0]); len(section) != len(expected) {
		t.Errorf("the section is %v, expected the feeder's segments %v", section, expected)
	}
}
