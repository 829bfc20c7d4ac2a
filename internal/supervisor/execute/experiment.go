package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/knob"
	"fenmark.example/fenmark/internal/supervisor/locate"
)

var (
	cutOnce             = knob.Get("CUT_ONCE", 0) > 0
	maxTestSections     = knob.Get("SECTIONS", 12)
	ackOnce             = knob.Get("ACK_ONCE", 0) > 0
	retryPercent        = time.Duration(knob.Get("RETRY_PERCENT", 75))
	arrivalPercent      = time.Duration(knob.Get("ARRIVAL_PERCENT", 85))
	precutMin           = knob.Get("PRECUT_MIN", 0)
	precutSize          = knob.Get("PRECUT_SIZE", 1)
	refreshLevel        = knob.Get("PREFETCH", 0)
	openStamp           = knob.Get("OPEN_STAMP", 0) > 0
	waitResult          = knob.Get("WAIT_RESULT", 0) > 0
	commandCopies       = knob.Get("COMMAND_COPIES", 3)
	evidencePollPercent = time.Duration(knob.Get("EVIDENCE_POLL_PERCENT", 100))
	pollShare           = float64(knob.Get("POLL_PERCENT", 35)) / 100
	precutAge           = time.Duration(knob.Get("PRECUT_AGE_MS", 0)) * time.Millisecond
	longStamp           = knob.Get("LONG_STAMP", 0) > 0
	pollUndated         = knob.Get("POLL_UNDATED", 0) > 0
	pollPending         = knob.Get("POLL_PENDING", 0) > 0
	noTransferWait      = knob.Get("NO_TRANSFER_WAIT", 0) > 0
)

// precutPickups cuts each large pickup of view into sections before its first close.
func (l *Leader) precutPickups(view *planView) {
	for _, step := range slices.Clone(view.steps) {
		if !step.Close || precutMin == 0 {
			continue
		}
		for _, side := range l.model.Switches[step.Switch].Segments {
			if !l.draft.IsDead(side) || len(l.draft.FailedTestsOf(side)) > 0 {
				continue
			}
			members := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
				return l.draft.IsDead(far) && l.draft.IsClosed(sw) && view.IsClosed(sw)
			}, side).Segments
			if len(members) >= precutMin && l.now-l.getLossTime(side) >= precutAge || len(members) > precutSize && l.now-l.reviews[side].cutAt < 2*time.Second {
				for _, member := range members {
					l.reviews[member].cutAt = l.now
				}
				l.halveSection(view, members)
			}
		}
	}
}

func (l *Leader) halveSection(view *planView, members []grid.SegmentIndex) {
	if len(members) <= precutSize {
		return
	}
	if middle := l.findMiddleSwitch(view, members); middle != grid.None {
		view.addOpen(middle)
		for _, side := range l.model.Switches[middle].Segments {
			l.halveSection(view, l.walkWithin(view, members, middle, side))
		}
	}
}

func (l *Leader) getStampLimit(sw grid.SwitchIndex) time.Duration {
	if longStamp {
		return fieldlink.CommandLifetime - max(400*time.Millisecond, l.Links.RoundTrip(sw)*2/3)
	}
	return min(maxStampAge, fieldlink.CommandLifetime-l.Links.RoundTrip(sw))
}

// refreshStamps keeps the stamps of the ties around a restoration fresh.
func (l *Leader) refreshStamps(view *planView) {
	for _, segment := range view.area {
		if refreshLevel == 0 || l.holdsFault(segment) || l.verdicts[segment] != locate.Pending && l.verdicts[segment] != locate.Provisional && len(l.draft.PlansServing(segment)) == 0 {
			continue
		}
		for _, sw := range l.model.Segments[segment].Switches {
			if !l.draft.IsDead(l.model.Switches[sw].Across(segment)) && !l.isSilent(sw) {
				if _, ok := l.getDeadTerminal(sw, segment); ok {
					l.requestStatus(sw, max(0, l.Links.Link(sw).SampledAfter+l.getStampLimit(sw)-l.Links.RoundTrip(sw)*3/2-l.now))
					l.contacts[sw].isUrgent = l.contacts[sw].isUrgent || refreshLevel > 1 && l.contacts[sw].requested
				}
			}
		}
	}
}
