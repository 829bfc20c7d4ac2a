package blocking

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// A recloser with an empty battery takes no command, and gets power only from a close that would need it blocked.
// The block outlives the battery, so it is set early, since the radio may fail too, and held until the supply has returned.

const (
	// batteryHolderID holds those blocks. No tag or plan has that id.
	batteryHolderID = math.MaxUint64
	// The block is set after batteryBlockDelay on the battery, by when most outages have ended with no
	// such command, or batteryLeadTime before the battery is empty if that is earlier.
	batteryBlockDelay = 30 * time.Second
	batteryLeadTime   = 10 * time.Minute
	// lockoutCheckInterval spaces the checks of a switch whose outage a reclose may yet end.
	lockoutCheckInterval = time.Second
)

// followBattery sets or ends the block of sw for its battery, or has sw due when that is needed.
func (b *Blocker) followBattery(sw grid.SwitchIndex) {
	link := b.Links.Link(sw)
	remaining, isDraining := link.GetBatteryRemaining(b.Now)
	leadTime := max(batteryLeadTime, b.Model.Switches[sw].GetBatteryTime()-batteryBlockDelay)
	switch isHeld := slices.Contains(b.Draft.Switch(sw).RecloseBlock.GetHolderIds(), batteryHolderID); {
	case !link.IsHeard():
	case isHeld && (!isDraining || !b.Draft.IsClosed(sw)) && b.IsLogged(sw):
		b.removeHolder(sw, batteryHolderID)
	case isHeld || !isDraining || remaining == 0 || !b.reclosesUntested(sw) || !b.Draft.IsClosed(sw):
	case remaining > leadTime:
		b.batteryTimers.Schedule(sw, b.Now+remaining-leadTime)
	case !b.IsDeadSwitch(sw) || b.Draft.IsReserved(sw) ||
		b.FindAwaitedLockout(b.Model.Switches[sw].Segments[grid.From]) != grid.None:
		b.batteryTimers.Schedule(sw, b.Now+lockoutCheckInterval)
	default:
		b.addHolder(sw, batteryHolderID)
	}
}
