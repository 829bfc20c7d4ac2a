package request

import "fenmark.example/fenmark/internal/grid"

// RequestReturn asks for feeder to be brought back to its normal configuration.
func (h *Handler) RequestReturn(feeder grid.FeederIndex) { h.releaser.RequestReturn(feeder) }

// ListReturnScope returns the switches that RequestReturn covers. It changes nothing.
func (h *Handler) ListReturnScope(feeder grid.FeederIndex) []grid.SwitchIndex {
	return h.releaser.ListReturnScope(feeder)
}

// WithdrawReturn ends the pending returns to normal of feeder and of the backups that it covers.
func (h *Handler) WithdrawReturn(feeder grid.FeederIndex) { h.releaser.WithdrawReturn(feeder) }

// ListWithdrawalScope returns the feeders whose returns WithdrawReturn ends, and the backups whose returns stay pending. It changes nothing.
func (h *Handler) ListWithdrawalScope(feeder grid.FeederIndex) (ended, retained []grid.FeederIndex) {
	return h.releaser.ListWithdrawalScope(feeder)
}
