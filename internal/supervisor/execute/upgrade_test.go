package execute_test

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// upgradeFromFormat restores the present state as that log format held it, changed by edit, and replaces every cabinet.
func (f *fixture) upgradeFromFormat(format uint32, edit func(*statepb.Segment)) {
	f.t.Helper()
	backup := f.takeBackup()
	snapshot, err := state.Decode(backup.Data)
	f.checkError(err)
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
	f.checkError(err)
	for _, device := range f.model.Switches {
		f.replaceCabinets(device.ID)
	}
	f.restoreBackup(backup)
}

func TestUpgradeHoldsNothingBehindAnOpenThatFollowedTheTrip(t *testing.T) {
	for _, format := range []uint32{1, 2} {
		for _, id := range []string{"a12", "a34"} {
			t.Run(fmt.Sprint("format ", format, ", ", id), func(t *testing.T) {
				f := startFixture(t, removeTieAC, removeController("ab"))
				f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_DISABLED}, "")
				f.advanceTime(settleTime)
				f.playFault("a2")
				f.openSwitch(id)
				f.advanceTime(settleTime)
				f.expectHeld("")
				restoreRadio := f.cutRadio(id) // Its first report follows those of its neighbours.
				f.upgradeFromFormat(format, func(*statepb.Segment) {})
				restoreRadio()
				f.advanceTime(settleTime)
				f.expectHeld("")
			})
		}
	}
}

func TestSectionalizingOpenOfFormat1LocatesNoFault(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
	f.playFault("a2")()
	events := f.listEvents("a23")
	expectEqual(t, "the cause of the open of a23", events[len(events)-1].Cause, switchio.CauseGrant)
	// With no logged fault, the opens stand for those under a sectionalizing grant.
	f.upgradeFromFormat(1, func(record *statepb.Segment) { record.Condition = statepb.Condition_CONDITION_NONE })
	for _, bus := range []string{"a1", "a2", "a3"} {
		expectEqual(t, "the verdict of "+bus, f.getVerdict(bus), estimate.Unproved)
	}
}

func TestEarlierForecastWithOnlyFutureStepsKeepsTheConfiguredScale(t *testing.T) {
	f := startFixture(t)
	f.getTerm().Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.Forecast = []*statepb.ForecastStep{{FromMs: 3_600_000, Scale: 0.5}}
	})
	f.advanceTime(settleTime)
	f.upgradeFromFormat(2, func(*statepb.Segment) {})
	f.sendWrite(&fenmarkv1.GetSettingsRequest{}, "")
	settings := f.response.Message.(*fenmarkv1.GetSettingsResponse)
	expectEqual(t, "the scale in force", f.getTerm().GetScaleInForce(f.now), 1)
	expectEqual(t, "peak_scale", settings.PeakScale, 1)
	expectEqual(t, "the number of steps", len(settings.Forecast), 2)
	expectEqual(t, "the first step", [2]float64{settings.Forecast[0].AtS, settings.Forecast[0].Scale}, [2]float64{0, 1})
}
