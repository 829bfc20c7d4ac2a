package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// RequestReturn asks for feeder to be brought back to its normal configuration.
// That releases the covered switches which an operator opened by command, unless their close would energize a dead segment.
func (h *Handler) RequestReturn(feeder grid.FeederIndex) {
	scope := h.ListReturnScope(feeder)
	for _, sw := range scope {
		if h.Draft.Switch(sw).HeldByOperator && !slices.ContainsFunc(h.Model.Switches[sw].Segments[:], h.Draft.IsDead) {
			h.observer.ReleaseSwitch(sw)
		}
	}
	h.releaser.RequestReturn(scope)
}

// ListReturnScope returns the switches that RequestReturn covers. It changes nothing.
func (h *Handler) ListReturnScope(feeder grid.FeederIndex) []grid.SwitchIndex {
	return h.releaser.ListReturnScope(feeder)
}

// WithdrawReturn ends the pending return to normal of feeder.
func (h *Handler) WithdrawReturn(feeder grid.FeederIndex) { h.releaser.WithdrawReturn(feeder) }
