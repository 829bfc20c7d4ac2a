package console

import (
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/util/wording"
)

// batteryWarningTime is how long before its battery is empty a cabinet raises an alarm.
const batteryWarningTime = time.Hour

// battery is that of a cabinet with no supply. remaining is 0 once it is empty.
type battery struct {
	sw        grid.SwitchIndex
	remaining time.Duration
}

func (b battery) countMinutes() int { return int((b.remaining + time.Minute - 1) / time.Minute) }

// addBatteryAlarm raises one alarm for the cabinets that are about to lose power, or have lost it.
func (s feederSurveyor) addBatteryAlarm() {
	var batteries []battery
	for _, sw := range s.model.Feeders[s.feeder].Switches {
		if low, isLow := s.links.findLowBattery(sw); isLow {
			batteries = append(batteries, low)
		}
	}
	if len(batteries) == 0 {
		return
	}
	slices.SortStableFunc(batteries, func(a, b battery) int { return a.countMinutes() - b.countMinutes() })
	var names []string
	action := "Restore their power. A switch with an empty battery moves only by hand."
	for _, b := range batteries {
		charge := "empty"
		if b.remaining > 0 {
			charge = fmt.Sprintf("%d min", b.countMinutes())
			action = "Do any switching there now. A switch with an empty battery moves only by hand."
		}
		names = append(names, fmt.Sprintf("%s (%s)", s.model.Switches[b.sw].ID, charge))
	}
	s.addAlarm(&fenmarkv1.Alarm{
		Id: fmt.Sprint("battery/", s.feeder), Priority: medium, Kind: "battery_low",
		Text: "Cabinets are losing power: " + wording.JoinNames(names), NextAction: advice.Advise("%s", action),
	})
}

func (s feederSurveyor) addSwitchAlarms(sw grid.SwitchIndex) {
	device, record := &s.model.Switches[sw], s.current.Switch(sw)
	if record.Stuck {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "stuck/" + device.ID, Priority: medium, Kind: "stuck_switch", Switch: device.ID,
			Text: "Switch " + device.ID + " did not move when commanded", NextAction: s.advisor.AdviseOnStuckSwitch(sw),
		})
	}
	if record.DiskFailed {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "disk/" + device.ID, Priority: medium, Kind: "controller_disk", Switch: device.ID,
			Text: "The controller of " + device.ID + " cannot write its state to disk, so it refuses every close", NextAction: s.advisor.AdviseOnFailedDisk(sw),
		})
	}
	// Automation never closes a switch with no controller, so its hold changes nothing.
	if record.Held && device.Remote {
		s.summary.HeldSwitchCount++
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "held/" + device.ID, Priority: medium, Kind: "held_switch", Switch: device.ID,
			Text: "Switch " + device.ID + " is held open, so no restoration can use it", NextAction: s.advisor.AdviseOnHeldSwitch(sw),
		})
	}
}

// addBlockAlarm raises an alarm if sw may reclose onto a confirmed tag, as after a close or an unblock by hand.
func (s feederSurveyor) addBlockAlarm(sw grid.SwitchIndex) {
	device, block := &s.model.Switches[sw], s.current.Switch(sw).RecloseBlock
	if block == nil || block.Confirmed || !s.current.MayBeClosed(sw) {
		return
	}
	for _, id := range block.HolderIds {
		if tag := s.current.Tag(id); tag.GetConfirmed() && !s.links.isRecloseBlocked(sw) {
			s.addAlarm(&fenmarkv1.Alarm{
				Id:       "reclosing/" + device.ID,
				Priority: high,
				Danger:   true,
				Kind:     "reclosing_not_blocked",
				Switch:   device.ID,
				Text:     fmt.Sprintf("Switch %s may reclose onto %s", device.ID, advice.NameTag(tag)),
				NextAction: advice.Advise(
					"Warn the crew. Have reclosing blocked at the switch, or restore its remote control.",
				),
			})
			return
		}
	}
}

// addUnownedBlockAlarm raises an alarm for a reclose block that the supervisor will not end: a person has set it at
// the switch, or its log entry was lost, as in a restore from a backup.
func (s feederSurveyor) addUnownedBlockAlarm(sw grid.SwitchIndex) {
	if id := s.model.Switches[sw].ID; s.links.hasUnownedBlock(sw) && s.current.Switch(sw).RecloseBlock == nil {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "blocked/" + id, Priority: low, Kind: "reclosing_left_blocked", Switch: id,
			Text: fmt.Sprintf("Reclosing is blocked at %s with no tag, so its next trip locks out", id),
			NextAction: advice.Advise(
				"If a crew works behind it, place a live-line tag. Otherwise have the block ended at the switch."),
		})
	}
}
