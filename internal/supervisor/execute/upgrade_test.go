package execute_test

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// upgradeFromFormat restores the present state as that log format held it, changed by edit, and replaces every cabinet.
func upgradeFromFormat(f *leadertest.Fixture, format uint32, edit func(*statepb.Segment)) {
	f.T.Helper()
	backup := f.TakeBackup()
	snapshot, err := state.Decode(backup.Data)
	f.CheckError(err)
	snapshot.Format = format
	for _, record := range snapshot.Segments {
		record.Finding, record.Origin, record.HeldMs = nil, statepb.Origin_ORIGIN_UNSPECIFIED, 0
		record.Restriction, record.SettledOutage, record.ProvedMs, record.UntestedSupplyCount = nil, 0, 0, 0
		edit(record)
	}
	snapshot.Policy.HasRestrictions = false
	if format == 1 {
		snapshot.Observations = nil
		for _, record := range snapshot.Switches {
			record.Cabinet, record.Sequence, record.Inferred = 0, 0, nil
		}
	}
	backup.Data, err = snapshot.MarshalVT()
	f.CheckError(err)
	for _, device := range f.Model.Switches {
		f.ReplaceCabinets(device.ID)
	}
	f.RestoreBackup(backup)
}

func TestUpgradeHoldsNothingBehindAnOpenThatFollowedTheTrip(t *testing.T) {
	for _, format := range []uint32{1, 2} {
		for _, id := range []string{"a12", "a34"} {
			t.Run(fmt.Sprint("format ", format, ", ", id), func(t *testing.T) {
				f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveController("ab"))
				f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_DISABLED}, "")
				f.AdvanceTime(leadertest.SettleTime)
				f.PlayFault("a2")
				f.OpenSwitch(id)
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectHeld("")
				restoreRadio := f.CutRadio(id) // Its first report follows those of its neighbours.
				upgradeFromFormat(f, format, func(*statepb.Segment) {})
				restoreRadio()
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectHeld("")
			})
		}
	}
}

func TestSectionalizingOpenOfFormat1LocatesNoFault(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	f.PlayFault("a2")()
	events := f.ListEvents("a23")
	leadertest.ExpectEqual(t, "the cause of the open of a23", events[len(events)-1].Cause, switchio.CauseGrant)
	// With no logged fault, the opens stand for those under a sectionalizing grant.
	upgradeFromFormat(f, 1, func(record *statepb.Segment) { record.Condition = statepb.Condition_CONDITION_NONE })
	for _, bus := range []string{"a1", "a2", "a3"} {
		leadertest.ExpectEqual(t, "the verdict of "+bus, f.GetVerdict(bus), estimate.Unproved)
	}
}

func TestEarlierForecastWithOnlyFutureStepsKeepsTheConfiguredScale(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.GetTerm().Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.Forecast = []*statepb.ForecastStep{{FromMs: 3_600_000, Scale: 0.5}}
	})
	f.AdvanceTime(leadertest.SettleTime)
	upgradeFromFormat(f, 2, func(*statepb.Segment) {})
	f.SendWrite(&fenmarkv1.GetSettingsRequest{}, "")
	settings := f.Response.Message.(*fenmarkv1.GetSettingsResponse)
	leadertest.ExpectEqual(t, "the scale in force", f.GetTerm().GetScaleInForce(f.Now), 1)
	leadertest.ExpectEqual(t, "peak_scale", settings.PeakScale, 1)
	leadertest.ExpectEqual(t, "the number of steps", len(settings.Forecast), 2)
	leadertest.ExpectEqual(t, "the first step", [2]float64{settings.Forecast[0].AtS, settings.Forecast[0].Scale},
		[2]float64{0, 1})
}
