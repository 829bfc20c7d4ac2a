package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/wording"
)

// batteryWarningTime is how long before its battery is empty a cabinet raises an alarm.
const batteryWarningTime = time.Hour

// battery is that of a cabinet with no supply. remaining is 0 once it is empty.
type battery struct {
	sw        grid.SwitchIndex
	remaining time.Duration
}

// addBatteryAlarms raises one alarm for each feeder with cabinets that are about to lose power, or have lost it.
func (s surveyor) addBatteryAlarms() {
	batteries := slices.SortedStableFunc(slices.Values(s.links.lowBatteries), func(a, b battery) int {
		return cmp.Compare(a.remaining, b.remaining)
	})
	names := map[grid.FeederIndex][]string{}
	hasCharge := map[grid.FeederIndex]bool{}
	for _, b := range batteries {
		device, charge := &s.model.Switches[b.sw], "empty"
		if b.remaining > 0 {
			hasCharge[device.Feeder] = true
			charge = fmt.Sprintf("%d min", (b.remaining+time.Minute-1)/time.Minute)
		}
		names[device.Feeder] = append(names[device.Feeder], fmt.Sprintf("%s (%s)", device.ID, charge))
	}
	for feeder, listed := range names {
		action := "Restore their power. A switch with an empty battery moves only by hand."
		if hasCharge[feeder] {
			action = "Do any switching there now. A switch with an empty battery moves only by hand."
		}
		s.addAlarm(feeder, &fenmarkv1.Alarm{
			Id: fmt.Sprint("battery/", feeder), Priority: medium, Kind: "battery_low",
			Text:       "Cabinets are losing power: " + wording.JoinNames(listed),
			NextAction: advice.Advise("%s", action),
		})
	}
}

// addBlockAlarm raises an alarm if sw may reclose onto a confirmed tag, as after a close or an unblock by hand.
func (s surveyor) addBlockAlarm(sw grid.SwitchIndex) {
	device, block := &s.model.Switches[sw], s.current.Switch(sw).RecloseBlock
	if block == nil || block.Confirmed || !s.current.MayBeClosed(sw) {
		return
	}
	for _, id := range block.HolderIds {
		if tag := s.current.Tag(id); tag.GetConfirmed() && !slices.Contains(s.links.blocked, sw) {
			s.addAlarm(device.Feeder, &fenmarkv1.Alarm{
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

// addUnownedBlockAlarms raises an alarm for each reclose block that the supervisor will not end: a person has set it at
// the switch, or its log entry was lost, as in a restore from a backup.
func (s surveyor) addUnownedBlockAlarms() {
	for _, sw := range s.links.blocked {
		if device := &s.model.Switches[sw]; s.current.Switch(sw).RecloseBlock == nil {
			s.addAlarm(device.Feeder, &fenmarkv1.Alarm{
				Id: "blocked/" + device.ID, Priority: low, Kind: "reclosing_left_blocked", Switch: device.ID,
				Text: fmt.Sprintf("Reclosing is blocked at %s with no tag, so its next trip locks out", device.ID),
				NextAction: advice.Advise(
					"If a crew works behind it, place a live-line tag. Otherwise have the block ended at the switch."),
			})
		}
	}
}

// addLiveLineAlarms raises an alarm for each live-line tag whose segment holds a fault, which its crew may have caused.
func (s surveyor) addLiveLineAlarms() {
	for _, tag := range s.current.Tags() {
		if !tag.LiveLine {
			continue
		}
		if segment := s.model.Buses[tag.Bus].Segment; s.current.HoldsKnownFault(segment) {
			id := s.model.SegmentID(segment)
			s.addAlarm(s.model.Segments[segment].Feeder, &fenmarkv1.Alarm{
				Id:         fmt.Sprint("live-line/", tag.Id),
				Priority:   high,
				Danger:     true,
				Kind:       "live_line_fault",
				Segment:    id,
				Text:       fmt.Sprintf("A fault lies in segment %s, under live-line %s", id, advice.NameTag(tag)),
				NextAction: advice.Advise("Call the crew now."),
			})
		}
	}
}
