package judge

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// An event may be reported long after it happened. It proves no more than the equipment and the mark of that time allow.

// equipment holds the properties of a switch by which the count rule reads its events.
type equipment struct {
	hasIndicator, isMarkedBad, hasLatchedFlags, savesFuses, isProtective bool
}

// getEquipment returns the weakest equipment that sw may have had between the local time since and the present.
func (r reader) getEquipment(sw grid.SwitchIndex, since time.Duration) equipment {
	device, record := &r.Model.Switches[sw], r.Draft.Switch(sw)
	earlier := record.EarlierEquipment
	mayApply := func(untilMS uint64) bool { return untilMS != 0 && since <= r.ToLocalTime(untilMS) }
	return equipment{
		hasIndicator: device.Indicator != grid.IndicatorNone && !r.hasLimitation(sw, switchio.LacksIndicator) &&
			!mayApply(earlier.GetNoIndicatorUntilMs()),
		isMarkedBad:     record.IndicatorBad || mayApply(earlier.GetMarkedBadUntilMs()),
		hasLatchedFlags: device.LatchedFlags || mayApply(earlier.GetLatchedFlagsUntilMs()),
		savesFuses:      device.FuseSaving || mayApply(earlier.GetFuseSavingUntilMs()),
		isProtective: device.IsProtective() || r.hasLimitation(sw, switchio.Trips) ||
			mayApply(earlier.GetProtectiveUntilMs()),
	}
}

// hasLimitation reports that the device of sw has told of limitation, and that the model lacked one of its own then.
func (r reader) hasLimitation(sw grid.SwitchIndex, limitation switchio.Limitations) bool {
	return switchio.Limitations(r.Draft.Switch(sw).ReportedLimitations)&limitation != 0
}

// boundUnsettledLosses returns a local time before each loss that sw has reported on the side of segment since its last
// lasting supply there. It returns the present time if there is none, or if sw has no earlier equipment to rule out.
func (r reader) boundUnsettledLosses(sw grid.SwitchIndex, segment grid.SegmentIndex) time.Duration {
	if r.Draft.Switch(sw).EarlierEquipment == nil || r.getReport(sw) == nil {
		return r.Now
	}
	report := r.getReport(sw)
	s := &report.Sides[r.Model.Switches[sw].SideOf(segment)]
	index, _ := s.FindLastingSupply(report.SampledAt, r.getTripSettings())
	if index = max(index, 1); index >= len(s.Losses) {
		return r.Now
	}
	return r.boundChange(report, s.Losses[index].LostAt)
}
