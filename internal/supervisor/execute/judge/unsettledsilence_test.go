package judge_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

// silentLateralCases leave a4 dead, disconnected and unproved, with one controller silent.
var silentLateralCases = map[string]string{
	"sensor":   "a1-a3:fuse a3-a4:manual a1-a5:fuse a4-a6:remote a4-b1:manual-tie | false | silence a4-a6, fault a4, open a3-a4, release a4",
	"recloser": "a1-a3:recloser a3-a4:manual a1-a5:fuse a4-b1:manual-tie | false | silence a1-a3, fault a4, open a3-a4, release a4",
	"breaker":  "a1-a4:fuse a4-b1:manual-tie | false | silence a0-a1, fault a4, open a1-a4, release a4",
}

func TestTieMarkKeepsAPendingSuspect(t *testing.T) {
	p := startAfterMarkSteps(t, "a1-a4:fuse a1-a7:manual a7-a8:remote a8-a9:remote a7-a6:remote a4-b1:manual-tie | false | open a1-a7, wait - 60s, silence a0-a1")
	restoreRadio := p.CutRadio("a8-a9")
	p.CheckError(p.PlaySteps("fault a4", "open a1-a4", "release a4", "wait - 20s"))
	restoreRadio()
	p.WaitUntil(func() bool { return !p.GetTerm().Contacts.IsSilent(p.Model.SwitchByID["a8-a9"]) })
	p.CheckError(p.CloseMarkedTie(25 * time.Second))
}

func TestFailoverKeepsASuspectBesideASilentController(t *testing.T) {
	for name, text := range silentLateralCases {
		t.Run(name, func(t *testing.T) {
			p := startAfterMarkSteps(t, text)
			p.CheckError(p.CloseMarkedTie(20 * time.Second))
			p.ApplyModelEdit(func(network *grid.Network) { network.Buses[2].Customers++ }) // Its term inherits the statuses, as that of a standby does.
			p.CheckError(p.PlaySteps("wait - 30s", "restart -", "wait - 30s"))
		})
	}
}

func TestFailoverNearATieMarkKeepsASuspect(t *testing.T) {
	for name, text := range silentLateralCases {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second, 10 * time.Second} {
			t.Run(name+"/before/"+delay.String(), func(t *testing.T) {
				p := startAfterMarkSteps(t, text)
				p.RestartReplica()
				p.WaitUntil(func() bool { return p.SendRequest(&fenmarkv1.ListOutagesRequest{}) != nil })
				p.AdvanceTime(delay)
				p.CheckError(p.CloseMarkedTie(25 * time.Second))
			})
			t.Run(name+"/after/"+delay.String(), func(t *testing.T) {
				p := startAfterMarkSteps(t, text)
				p.MarkPosition("a4-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
				p.AdvanceTime(delay)
				p.RestartReplica()
				p.AdvanceTime(leadertest.SettleTime)
				p.CheckError(p.CloseMarkedTie(25 * time.Second))
			})
		}
	}
}

// The return of a collector restarts the silence timeout of all its controllers, as an election does.
func TestCollectorReturnKeepsASuspectBesideASilentController(t *testing.T) {
	for name, text := range silentLateralCases {
		t.Run(name, func(t *testing.T) {
			p := startAfterMarkSteps(t, text)
			p.CheckError(p.CloseMarkedTie(20 * time.Second))
			restoreRadios := p.CutRadio("a0-a1", "b0-b1")
			p.AdvanceTime(30 * time.Second)
			restoreRadios()
			p.CheckError(p.PlaySteps("wait - 30s"))
		})
	}
}

func TestDeadSegmentBehindASilentSwitchIsListed(t *testing.T) {
	for bus, text := range map[string]string{
		"a1": "a1-a2:manual a2-a3:remote | false | silence a0-a1, fault a1, wait - 30s",
		"a3": "a1-a2:remote a2-a3:remote | true | silence a2-a3, fault a3, repair a3, repair a2, wait - 30s",
	} {
		p := startAfterMarkSteps(t, text)
		leadertest.ExpectEqual(t, "whether the plant supplies "+bus, p.IsLive(p.Model.GetSegmentOfBus(bus)), false)
		for _, buses := range [][]string{nil, {bus}} {
			rows := p.SendRequest(&fenmarkv1.ListOutagesRequest{Buses: buses}).(*fenmarkv1.ListOutagesResponse).Segments
			leadertest.ExpectEqual(t, "whether "+bus+" is listed as unknown",
				slices.ContainsFunc(rows, func(row *fenmarkv1.DeadSegment) bool {
					return row.Id == bus && row.Supply == fenmarkv1.Supply_SUPPLY_UNKNOWN
				}), true)
		}
	}
}
