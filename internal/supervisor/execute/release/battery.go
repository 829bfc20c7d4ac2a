package release

import (
	"errors"

	"fenmark.example/fenmark/internal/grid"
)

// An empty battery erases the result of a close, which then counts as a failed line test. So a switch whose battery
// may not last gets its close only once a side has supply again.

var errLowBattery = errors.New("the battery may be empty before the close is reported")

// mayEmptyBattery reports that the battery of sw may be empty before a close that is released now has been reported.
func (r *Releaser) mayEmptyBattery(sw grid.SwitchIndex) bool {
	remaining, isKnown := r.Links.Link(sw).GetBatteryRemaining(r.Now)
	settleDelay := r.GetSettleDelay(sw, r.Model.Switches[sw].GetCloseTime(r.Settings.CloseTime))
	if !isKnown || remaining >= settleDelay+r.Links.RoundTrip(sw) {
		return false
	}
	r.Contacts.RequestStatus(sw, r.Links.RoundTrip(sw), false)
	return true
}
