package contact

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// ForgetSilence follows a change of the route to the field, after which earlier timeouts prove nothing.
func (m *Manager) ForgetSilence() {
	for i := range m.contacts {
		if c := &m.contacts[i]; c.askedAt != state.Never {
			c.askedAt, c.askCount, c.askAt = state.Never, 0, m.now
			m.setSilent(grid.SwitchIndex(i), false)
			m.markDue(grid.SwitchIndex(i))
		}
	}
}
