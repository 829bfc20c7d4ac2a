package execute_test

import (
	"errors"
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// takeBackupOfFormat returns the present state as that log format held it, changed by edit.
func takeBackupOfFormat(f *leadertest.Fixture, format uint32, edit func(*statepb.Segment)) replication.Snapshot {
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
	return backup
}

// upgradeFromFormat restores the result of takeBackupOfFormat, and replaces every cabinet.
func upgradeFromFormat(f *leadertest.Fixture, format uint32, edit func(*statepb.Segment)) {
	f.T.Helper()
	backup := takeBackupOfFormat(f, format, edit)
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

// Format 1 logged a condition only for a fault that was located in one segment.
func TestUpgradeFromFormat1TestsNoFaultThatWasLocatedInAZone(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a23", ""))
	f.PlayFault("a2")
	f.ExpectOutages("a2:faulted a3:faulted")
	upgradeFromFormat(f, 1, func(record *statepb.Segment) { record.Condition = statepb.Condition_CONDITION_NONE })
	f.ExpectTripsAndFailedTests(1, 0)
	f.SetClosingStopped(false)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectTripsAndFailedTests(1, 0)
	f.ExpectOutages("a2:faulted a3:faulted")
}

// A snapshot of format 2 has the same record for a released segment as for one whose hold ended by inference.
func TestUpgradeFromACompactedLogOfFormat2KeepsARelease(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.MoveByHand("a34", scenario.PositionOpen)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4"})
	f.ReleaseHold("a4")
	f.ExpectDead("a4")
	f.ExpectHeld("")
	f.RestoreBackup(takeBackupOfFormat(f, 2, func(*statepb.Segment) {}))
	knownbug.ExpectFailure(t, "upgrade-reinstates-released-hold", func() error {
		if f.GetSegment("a4").Held {
			return errors.New("a4 is held after the upgrade, expected released")
		}
		return nil
	})
}

func TestSilenceAfterAnUpgradeSpreadsNoLocatedFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"))
	f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_DISABLED}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")
	backup := takeBackupOfFormat(f, 2, func(*statepb.Segment) {})
	snapshot, err := state.Decode(backup.Data)
	f.CheckError(err)
	for _, observation := range snapshot.Observations {
		observation.Anchors = nil // Nothing dates the stored events, so they clear no segment.
	}
	backup.Data, err = snapshot.MarshalVT()
	f.CheckError(err)
	ids := []string{"a-cb", "a12", "a23", "a34"}
	restoreRadio := f.CutRadio(ids...)
	f.ReplaceCabinets(ids...)
	f.RestoreBackup(backup)
	f.AdvanceTime(leadertest.SettleTime)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	for bus, isLocated := range map[string]bool{"a1": false, "a2": true, "a3": false, "a4": false} {
		leadertest.ExpectEqual(t, "whether a fault is located in "+bus, f.GetVerdict(bus) >= estimate.InZone, isLocated)
	}
}
