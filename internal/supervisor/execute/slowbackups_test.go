package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/radio"
)

func TestSlowRadioGetsNoBackupOpens(t *testing.T) {
	f := startFixture(t, addMotorSwitch("a12"), addMotorSwitch("a23"), addMotorSwitch("a34"))
	played := scenario.Default()
	played.Radio.Loss, played.Radio.UplinkMS = 0, scenario.Delay{Median: 500, P99: 550}
	f.radio = radio.New(radio.NewConfig(f.model, played, 1))
	f.advanceTime(5 * time.Minute)
	f.playFault("a1")
	f.expectDead("a1")
	expectEqual(t, "the number of moves of a23", f.countRecords(func(r trace.Record) bool { return r.Switch == "a23" }), 0)
}
