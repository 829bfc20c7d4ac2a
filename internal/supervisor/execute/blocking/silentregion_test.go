package blocking_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

const chainedFeederCount = 60

// addChainedFeeders adds reclosing feeders of one segment, each with a tie to the previous one.
func addChainedFeeders(network *grid.Network) {
	for index := range chainedFeederCount {
		id := fmt.Sprint("s", index)
		network.Sources = append(network.Sources, grid.SourceRecord{ID: id, Bus: id + "-0", KV: 12.47})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-0"}, grid.BusRecord{ID: id + "-1"})
		network.Switches = append(network.Switches,
			grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: id + "-0", To: id + "-1", RecloseS: []float64{2}})
		if index > 0 {
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-tie", From: id + "-1", To: fmt.Sprintf("s%d-1", index-1), NormallyOpen: true})
		}
	}
}

func TestTagInASilentRegionHasBoundedWork(t *testing.T) {
	f := leadertest.StartFixture(t, addChainedFeeders)
	for index := 1; index < chainedFeederCount; index++ {
		f.CutRadio(fmt.Sprintf("s%d-tie", index), fmt.Sprintf("s%d-cb", index))
	}
	f.RestoreBackup(f.TakeBackup())
	f.PlaceTag("s0-1")
	f.AdvanceTime(time.Minute)
	blockCount := 0
	for index := range chainedFeederCount {
		if f.GetSwitch(fmt.Sprintf("s%d-cb", index)).RecloseBlock != nil {
			blockCount++
		}
	}
	leadertest.ExpectEqual(t, "the number of blocks", blockCount, 18)
	leadertest.ExpectEqual(t, "whether the tag is confirmed", f.GetTerm().Draft.Tags()[0].Confirmed, false)

	countVisits := func() int {
		before := f.GetTerm().Walker.VisitCount
		f.AdvanceTime(10 * time.Second)
		return f.GetTerm().Walker.VisitCount - before
	}
	withTag := countVisits()
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: f.GetTerm().Draft.Tags()[0].Id}, "")
	f.AdvanceTime(leadertest.SettleTime)
	if added := withTag - countVisits(); added > 1000 {
		t.Errorf("the waiting tag costs %d visits of segments in 10 s, expected at most 1000", added)
	}
}
