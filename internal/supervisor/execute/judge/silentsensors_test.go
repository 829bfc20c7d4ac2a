package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestEarlyMarkKeepsAFaultWhileItsOnlySensorIsSilent(t *testing.T) {
	for name, findFault := range map[string]func(*leadertest.CrewPlayer){
		"trip": func(p *leadertest.CrewPlayer) {
			p.CheckError(p.PlaySteps("fault a3", "open a2-a3", "repair a2", "release a2"))
		},
		"line test": func(p *leadertest.CrewPlayer) {
			p.OpenSwitch("a1-a2")
			p.PlayFault("a3")
			p.CompleteClose("a1-a2")
			p.OpenUnderOrder("a2-a3")
			p.ReleaseHold("a2")
		},
	} {
		for _, markDelay := range []time.Duration{3 * time.Second, time.Minute} {
			t.Run(name+"/"+markDelay.String(), func(t *testing.T) {
				p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | true | wait - 1s")
				p.CutRadio("a3-b1")
				p.AdvanceTime(leadertest.SettleTime)
				findFault(p)
				p.AdvanceTime(markDelay)
				p.ExpectDead("a3")
				p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
				for range 6 {
					p.AdvanceTime(leadertest.SettleTime)
					p.ExpectDead("a3")
				}
			})
		}
	}
}

// A crew closes the silent tie ab onto a fault in b2. Its current passes the silent recloser a34, and b12 clears it.
func TestCurrentThroughASilentTieProvesNoTripOfASilentRecloser(t *testing.T) {
	for faultBus, isClosed := range map[string]bool{"b2": true, "a4": false} {
		f := leadertest.StartFixture(t, leadertest.AddRecloser, leadertest.RemoveTieAC, func(network *grid.Network) {
			network.Buses = append(network.Buses, grid.BusRecord{ID: "b2", KW: 100})
			network.Switches = append(network.Switches, grid.SwitchRecord{ID: "b12", Kind: "recloser", From: "b1", To: "b2"})
		})
		f.CutRadio("a34", "ab", "b-cb")
		f.AdvanceTime(leadertest.SettleTime)
		f.MoveByHand("b-cb", scenario.PositionOpen)
		if f.PlayFault(faultBus); isClosed {
			f.MoveByHand("ab", scenario.PositionClosed)
		}
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "whether a34 is logged as closed after a fault in "+faultBus, f.GetSwitch("a34").Closed, isClosed)
	}
}
