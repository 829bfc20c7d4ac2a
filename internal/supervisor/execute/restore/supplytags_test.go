package restore_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
)

func TestPickupWaitsForATagOnItsSupplyPath(t *testing.T) {
	for _, bus := range []string{"b2", "b1", "b0"} {
		t.Run(bus, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup)
			id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
			f.PlayFault("a3")
			f.ExpectOutages("a3:faulted a4:tagged")
			leadertest.ExpectEqual(t, "the tag of the next action", f.GetNextAction("a4").Id, id)
			leadertest.ExpectEqual(t, "the number of active plans", f.GetTerm().Draft.CountActivePlans(), 0)
			if release.New(f.GetTerm()).CheckClose(f.Model.SwitchByID["ab"], release.Approved) == nil {
				t.Fatal("the close of ab is admitted, expected a refusal")
			}
			f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
			f.AdvanceTime(2 * time.Second)
			f.ExpectDead("a3")
		})
	}
}

func TestPickupAvoidsATaggedBackup(t *testing.T) {
	for bus, expected := range map[string]string{"b1": "a23 a34 ac", "c1": "a23 a34 ab"} {
		f := leadertest.StartFixture(t)
		f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: bus})
		f.PlayFault("a3")
		f.ExpectOffNormal(expected)
	}
}

func TestReturnInterruptsNobodyWhileATagIsOnTheNormalSupplyPath(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup)
	f.PlayFault("a3")()
	f.ReportRepair("a3")
	f.AdvanceTime(leadertest.SettleTime)
	id := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a1"})
	recordCount := len(f.Records)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of plant records", len(f.Records), recordCount)
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: id}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOffNormal("")
}

func TestTagWaitsForACloseThatItsSegmentSupplies(t *testing.T) {
	slowTie := leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.CloseMS = new(3000.0) })
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup, slowTie)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "b1"})
	leadertest.ExpectEqual(t, "the number of moves of ab before the confirmation", f.CountMovesOf("ab"), 1)
}

func TestOperatorIsWarnedOfATagOnTheSupplyPath(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "b1"})
	f.PlayFault("a3")
	request := &fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_CLOSED}
	f.ExpectEffects(request, `\(true\) DANGER: its supply passes through segment b1, which carries tag`)
}

func TestNoCloseByHandIsAdvisedThroughATag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ExtendOnlyBackup, leadertest.RemoveController("ab"))
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "b1"})
	f.PlayFault("a3")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Do NOT close ab yet: its supply passes through segment b1")
}
