package release

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// RequestReturn asks for feeder to be brought back to its normal configuration,
// as far as the remaining faults and the limits allow, and further as they clear.
func (r *Releaser) RequestReturn(feeder grid.FeederIndex) {
	if !r.Draft.Feeder(feeder).ReturnRequested {
		r.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.ReturnRequested = true })
	}
	r.DueFeeders.Schedule(feeder, r.Now)
}

// RequestReturnsBeside is RequestReturn for both feeders of a tie, since the backup may have shed live load to make room.
func (r *Releaser) RequestReturnsBeside(tie grid.SwitchIndex) {
	for _, side := range r.Model.Switches[tie].Segments {
		if feeder := r.Model.Segments[side].Feeder; feeder != grid.None && !r.Draft.Feeder(feeder).ReturnRequested {
			r.RequestReturn(feeder)
		}
	}
}

// CancelReturn withdraws the request to return the feeder of sw to normal.
func (r *Releaser) CancelReturn(sw grid.SwitchIndex) {
	if feeder := r.Model.Switches[sw].Feeder; feeder != grid.None && r.Draft.Feeder(feeder).ReturnRequested {
		r.Draft.UpdateFeeder(feeder, func(record *statepb.Feeder) { record.ReturnRequested = false })
	}
}

// UpdateReturns follows the start of a transfer for an outage. A return to normal would undo
// the transfer before the pickup, and so is cancelled, unless the transfer is one of its steps.
func (r *Releaser) UpdateReturns(opened, closed grid.SwitchIndex) {
	device := &r.Model.Switches[closed]
	if r.Model.Switches[opened].NormallyOpen && !device.NormallyOpen && device.Feeder != grid.None && r.Draft.Feeder(device.Feeder).ReturnRequested {
		r.RequestReturnsBeside(opened)
		return
	}
	r.CancelReturn(opened)
	r.CancelReturn(closed)
}
