package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

func TestBatteryOfASwitchThatCannotTellIsDatedByTheGrant(t *testing.T) {
	for supplyTime, expected := range map[time.Duration]time.Duration{
		rechargeTime - time.Second: 40 * time.Minute,
		rechargeTime:               time.Hour,
	} {
		f := createFixture(t, 0, true)
		f.sendDownlink(&fieldlink.Downlink{Grant: &fieldpb.Grant{Version: 1, BatteryMs: 3_600_000}})
		tripFeeder(0, f)
		f.advanceTime(20 * time.Minute)
		f.restoreVoltage()
		f.advanceTime(supplyTime)
		lostAt := f.now
		tripFeeder(0, f)
		f.advanceTime(time.Minute)
		f.rebootController()
		if actual := f.pollStatus().Equipment; !actual.OnBattery || actual.BatteryEmptyAt != lostAt+expected {
			t.Errorf("after a supply of %v, Equipment is %+v, expected a battery that is empty at %v",
				supplyTime, actual, lostAt+expected)
		}
		if f.restoreVoltage(); f.pollStatus().Equipment != (fieldlink.Equipment{}) {
			t.Error("a live switch reports a battery")
		}
	}
}
