package release_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func TestAdvisedCloseByHandReliesOnNoLineTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"),
		leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.CutRadio("a34")
	f.AdvanceTime(500 * time.Millisecond)
	f.PlayFault("a2")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Do NOT close ab by hand: segment a.: .* cannot rule out a fault")
}

// startWithSharedBackup faults a3 and c1. The manual ties ab and cb then lead from a4 and c2 to source b, which has headroom for pickupCount of them.
func startWithSharedBackup(t *testing.T, pickupCount float64) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), func(network *grid.Network) {
		network.Sources[1].RatingKVA = 1200 + 2000*pickupCount - 300
		network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 1000})
		network.Switches = append(slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "ac" }),
			grid.SwitchRecord{ID: "c12", From: "c1", To: "c2"}, grid.SwitchRecord{ID: "cb", From: "c2", To: "b1", NormallyOpen: true, Remote: new(false)})
	})
	f.PlayFault("c1")
	f.PlayFault("a3")
	return f
}

func TestAdvisedClosesByHandShareNoHeadroom(t *testing.T) {
	f := startWithSharedBackup(t, 1)
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Do NOT close ab by hand: with cb closed by hand too, source b")
	f.ExpectMatch(f.GetNextAction("c2").Text, "^Closing cb passes")
	f.MoveByHand("cb", "closed")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Do NOT close ab by hand")

	f = startWithSharedBackup(t, 2)
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Closing ab passes")
	f.ExpectMatch(f.GetNextAction("c2").Text, "^Closing cb passes")
}

func TestAdviceFindsTheManualTieThatPasses(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"),
		func(network *grid.Network) { network.Sources[1].RatingKVA = 1500 })
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Closing ac passes")
}

func TestAdvisedOpenIsTheApprovalOfThePlanThatHoldsIt(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"))
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a1")
	leadertest.ExpectEqual(t, "the kind of the next action", f.GetNextAction("a4").Kind,
		fenmarkv1.NextAction_KIND_APPROVE_PLAN)
}

func TestMarkAfterACloseByHandHasItsTrueEffects(t *testing.T) {
	f := startWithSharedBackup(t, 1)
	f.MoveByHand("cb", "closed")
	f.ExpectEffects(leadertest.NewClosedMark("cb"), `^\(false\) Closing cb energizes [^.]*\(c2\)\.$`)
	f.MoveByHand("ab", "closed")
	f.ExpectEffects(leadertest.NewClosedMark("ab"), `\(true\) .*source b`)

	f = leadertest.StartFixture(t, leadertest.RemoveController("ab"))
	f.PlayFault("a4")
	f.MoveByHand("ab", "closed")
	f.ExpectEffects(leadertest.NewClosedMark("ab"), `\(true\) DANGER: .*the fault in a4`)
}

func TestAdvisedPatrolLetsACloseByHandPass(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a2", "x"), leadertest.RemoveController("s-x"))
	f.CutRadio("a12") // Its indicator would prove that no fault current has reached x.
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("s-x", "open")
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "x"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	action := f.GetNextAction("x")
	f.ExpectMatch(action.Text, "^Do NOT close s-x by hand: .* Have a crew patrol x,")
	leadertest.ExpectEqual(t, "the kind of the next action", action.Kind, fenmarkv1.NextAction_KIND_REPORT_REPAIR)
	f.ReportRepair("x")
	f.ExpectMatch(f.GetNextAction("x").Text, "^Closing s-x passes")
}

func TestFuseInDoubtIsAdvisedAnInspection(t *testing.T) {
	makeFuse := func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) }
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a12", makeFuse), leadertest.ChangeSwitch("a23", makeFuse),
		func(network *grid.Network) {
			network.Switches = slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "ac" })
		})
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a3").Text, "^Have a crew inspect")
}

func TestAdmissionDigestCoversTheDeadSide(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a2-b1:manual-tie | true | open a2-a3, release a3, fault a1")
	getDigest := func() uint64 {
		advisor := advice.New(p.GetTerm().Draft.State, p.GetTerm().Walker, p.GetTerm().Contacts.IsSilent)
		reason := advisor.ExplainSegment(p.Model.GetSegmentOfBus("a2"))
		leadertest.ExpectEqual(t, "whether the close of a2-b1 needs admission", reason.NeedsAdmission, true)
		return advisor.DigestAdmissionInputs(reason)
	}
	earlier := getDigest()
	p.AdvanceTime(time.Second)
	leadertest.ExpectEqual(t, "the digest with no change", getDigest(), earlier)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	leadertest.ExpectEqual(t, "whether the digest is unchanged", getDigest() == earlier, false)
}
