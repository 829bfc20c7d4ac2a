package restore_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/radio"
)

func TestSlowRadioGetsNoBackupOpens(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddMotorSwitch("a12"), leadertest.AddMotorSwitch("a23"),
		leadertest.AddMotorSwitch("a34"))
	played := scenario.Default()
	played.Radio.Loss, played.Radio.UplinkMS = 0, scenario.Delay{Median: 500, P99: 550}
	f.Radio = radio.New(radio.NewConfig(f.Model, played, 1))
	f.AdvanceTime(5 * time.Minute)
	f.PlayFault("a1")
	f.ExpectDead("a1")
	leadertest.ExpectEqual(t, "the number of moves of a23",
		f.CountRecords(func(r trace.Record) bool { return r.Switch == "a23" }), 0)
}
