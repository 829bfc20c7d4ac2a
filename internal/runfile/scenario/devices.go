package scenario

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// The values of Switching.Devices.
const (
	// DevicesNative connects each controller directly to its switch.
	DevicesNative = "native"
	// DevicesDNP3 makes each switch with a controller a DNP3 outstation behind an adapter.
	DevicesDNP3 = "dnp3"
)

const (
	defaultDNP3ReportMS, maxDNP3DelayMS = 20, 1000
	// minDNP3SenseMS leaves an adapter time for its polls. defaultDNP3SenseMS also allows for a busy host.
	minDNP3SenseMS, defaultDNP3SenseMS = 100, 250
)

// DNP3Behavior describes how the simulated outstations differ from ideal ones.
type DNP3Behavior struct {
	// ReportMS is 0 unless the file gives it. GetReportTime applies the default.
	ReportMS    float64 `json:"report_ms,omitzero" input:"positive"`
	RoundTripMS float64 `json:"round_trip_ms,omitzero" input:"positive"`
	// PolledOnly turns unsolicited responses off.
	PolledOnly bool `json:"polled_only,omitzero"`
	// EarlyFlags makes flags and meters show a fault current from its start. With Relatches, a flag that is reset
	// under that current rises again.
	EarlyFlags bool `json:"early_flags,omitzero"`
	Relatches  bool `json:"relatches,omitzero"`
	// VoltageCollapse implies EarlyFlags. A live fault then removes the voltage from its supply switch onward.
	VoltageCollapse bool `json:"voltage_collapse,omitzero"`
	// ShowsTravel makes the position intermediate during a commanded move, and HandTravelMS for that long after
	// the contacts of a move by hand.
	ShowsTravel  bool    `json:"shows_travel,omitzero"`
	HandTravelMS float64 `json:"hand_travel_ms,omitzero" input:"positive"`
}

// GetReportTime returns the longest time from a change until a poll returns it.
func (b *DNP3Behavior) GetReportTime() time.Duration {
	return Milliseconds(cmp.Or(b.ReportMS, defaultDNP3ReportMS))
}

// SensesFaultCurrent reports that a fault shows before its trip.
func (b *DNP3Behavior) SensesFaultCurrent() bool { return b.EarlyFlags || b.VoltageCollapse }

func (v validator) checkDevices(s *Scenario) {
	devices := &s.Switching.Devices
	if *devices == "" || !v.checkKeyword("switching.devices", devices, []string{DevicesNative, DevicesDNP3}) ||
		*devices != DevicesDNP3 {
		return
	}
	if s.Switching.SenseMS < minDNP3SenseMS {
		v.reportProblem("switching.sense_ms is %g, expected at least %d with the devices %q",
			s.Switching.SenseMS, minDNP3SenseMS, DevicesDNP3)
	}
	if behavior := &s.Switching.DNP3; max(behavior.ReportMS, behavior.RoundTripMS) > maxDNP3DelayMS {
		v.reportProblem("switching.dnp3 has a report_ms of %g and a round_trip_ms of %g, expected at most %d",
			behavior.ReportMS, behavior.RoundTripMS, maxDNP3DelayMS)
	}
	if len(s.LineTestMismatch) > 0 {
		v.reportProblem("line_test_mismatch must be empty with the devices %q, which test no line", DevicesDNP3)
	}
	if v.model == nil {
		return
	}
	for index := range v.model.Switches {
		if device := &v.model.Switches[index]; device.Remote &&
			(device.Interlock != grid.InterlockStart || !device.LatchedFlags) {
			v.reportProblem(`switch %.80q needs "interlock": "start" and "latched_flags": true with the devices %q`,
				device.ID, DevicesDNP3)
		}
	}
}

// ConvertToDNP3 makes s use DNP3 devices, and returns a copy of model with only the capabilities that those have.
func (s *Scenario) ConvertToDNP3(model *grid.Model) (*grid.Model, error) {
	if s.Switching.Devices != DevicesDNP3 {
		s.Switching.SenseMS = max(s.Switching.SenseMS, defaultDNP3SenseMS)
	}
	s.Switching.Devices, s.LineTestMismatch = DevicesDNP3, nil
	network := model.Network()
	for index := range network.Switches {
		if record := &network.Switches[index]; *cmp.Or(record.Remote, new(record.Kind != grid.Fuse.String())) {
			record.LineTest, record.Interlock, record.LatchedFlags = new(false), grid.InterlockStart.String(), true
		}
	}
	converted, err := network.Build()
	if err != nil {
		return nil, err
	}
	return converted, s.Validate(converted)
}
