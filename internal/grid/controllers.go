package grid

// Four of five switches of an ordinary network are fuses. So a table of what only a controller has is indexed by
// GetControllerIndex, with one last element that all other switches share.

// radioEntry holds what each status and message needs of a Switch, which is 20 times as large.
type radioEntry struct {
	controllerIndex int32
	substation      SubstationIndex
}

// GetSubstation returns Switch.Substation from a small table.
func (m *Model) GetSubstation(sw SwitchIndex) SubstationIndex { return m.radioEntries[sw].substation }

// GetControllerIndex returns the index of sw in Controllers, or the length of that list if sw has no controller.
func (m *Model) GetControllerIndex(sw SwitchIndex) int {
	return int(m.radioEntries[sw].controllerIndex)
}

// HasController returns Switch.Remote from a small table.
func (m *Model) HasController(sw SwitchIndex) bool {
	return m.GetControllerIndex(sw) < len(m.Controllers)
}

func (m *Model) indexControllers() {
	m.radioEntries = make([]radioEntry, len(m.Switches))
	for sw := range SwitchIndex(len(m.Switches)) {
		if m.radioEntries[sw].substation = m.Switches[sw].Substation; m.Switches[sw].Remote {
			m.radioEntries[sw].controllerIndex, m.Controllers = int32(len(m.Controllers)), append(m.Controllers, sw)
		}
	}
	for sw := range m.Switches {
		if !m.Switches[sw].Remote {
			m.radioEntries[sw].controllerIndex = int32(len(m.Controllers))
		}
	}
}

func (m *Model) listTimingSamples() (samples []SwitchIndex) {
	type timing struct {
		closeMS       float64
		recloseS      [MaxDeadTimeCount]float64
		deadTimeCount int
	}
	isListed := map[timing]bool{}
	for _, sw := range m.Controllers {
		device := &m.Switches[sw]
		key := timing{closeMS: applyDefault(device.CloseMS, -1)}
		if key.deadTimeCount = copy(key.recloseS[:], device.RecloseS); !isListed[key] {
			isListed[key], samples = true, append(samples, sw)
		}
	}
	return samples
}
