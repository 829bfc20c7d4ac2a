package request_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startWithHeldLateral blows the fuse s-y, one of two, and marks it open. That holds y, and y2 behind it.
func startWithHeldLateral(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a2", "x"), leadertest.AddLateralOfKindFuse("a2", "y"),
		leadertest.AddLateralOfKindFuse("y", "y2"))
	f.PlayFault("y")()
	f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether y is held", f.GetSegment("y").Held, true)
	return f
}

func TestRepairReportSaysWhichHoldsItEnds(t *testing.T) {
	for finding, endsHold := range map[fenmarkv1.ReportRepairRequest_Finding]bool{
		leadertest.Found: true, leadertest.NothingFound: false, fenmarkv1.ReportRepairRequest_FINDING_UNSPECIFIED: false,
	} {
		f, pattern := startWithHeldLateral(t), `^\(false\) Automation leaves y dead until the hold is released\.$`
		if endsHold {
			pattern = `^\(true\) This ends the hold on y and y2\. \(true\) No tag protects y and y2, `
		}
		for _, isDryRun := range []bool{true, false} {
			f.ExpectEffects(&fenmarkv1.ReportRepairRequest{
				Bus: "y", Finding: finding, Options: &fenmarkv1.WriteOptions{DryRun: isDryRun},
			}, pattern)
		}
		for _, bus := range []string{"y", "y2"} {
			leadertest.ExpectEqual(t, "whether "+bus+" is held", f.GetSegment(bus).Held, !endsHold)
		}
	}
}

func TestRepairReportDoesNotCallALateralBehindAReplacedFuseDead(t *testing.T) {
	f := startWithHeldLateral(t)
	f.ReplaceFuse("s-y")
	f.ExpectEffects(&fenmarkv1.ReportRepairRequest{Bus: "y"},
		`^\(true\) Closed switches join y to a source\. Treat that as LIVE\.$`)
}

func addLateralWithCustomers(network *grid.Network) {
	leadertest.AddLateralOfKindFuse("a4", "x")(network)
	network.Buses[len(network.Buses)-1].Customers = 1000
}

func TestHoldReleaseCountsTheLaterals(t *testing.T) {
	f := leadertest.StartFixture(t, addLateralWithCustomers)
	f.OpenSwitch("a34")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectEffects(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, `ends the hold on 1,\d+ customers on \w+ \(a4 and x\)`)
}

func TestOpenMarkCountsTheLoadThatItsOpenHasDropped(t *testing.T) {
	f := leadertest.StartFixture(t, addLateralWithCustomers, leadertest.MakeManual("a34", ""))
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectEffects(&fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN},
		`\(true\) Opening a34 drops 1,\d+ customers on \w+ \(a4 and x\)`)
}

func TestCompletionWarnsThatItOverridesAMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a34", ""))
	request := &fenmarkv1.CompleteOrderRequest{Id: f.OpenOrder("open a34"), Options: &fenmarkv1.WriteOptions{DryRun: true}}
	f.ExpectEffects(request, `a34 is OPEN\. \(true\) Automation`)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.ExpectEffects(request, `OVERRIDES the latest mark of a34`)
}

func TestCompletionAndAttestationCountTheLoadThatTheyCutOff(t *testing.T) {
	dryRun := &fenmarkv1.WriteOptions{DryRun: true, Reason: "work"}
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a4", "y"), leadertest.MakeManual("a34", ""))
	f.ExpectEffects(&fenmarkv1.PlaceTagRequest{Bus: "y", OpenFuses: []string{"s-y"}, Options: dryRun},
		`leaves .* \(y\) with no source`)
	f.ExpectEffects(&fenmarkv1.CompleteOrderRequest{Id: f.OpenOrder("open a34"), Options: dryRun},
		`leaves .* \(a4 and y\) with no source`)
}
