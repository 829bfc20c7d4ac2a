package scenario

import (
	"cmp"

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
	// DNP3ReportMS is the longest time from a change until a poll of a simulated outstation returns it.
	DNP3ReportMS = 20
	// minDNP3SenseMS leaves an adapter time for its polls. defaultDNP3SenseMS also allows for a busy host.
	minDNP3SenseMS, defaultDNP3SenseMS = 100, 250
)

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
