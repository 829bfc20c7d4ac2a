package release

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/util/indexmap"
	"fenmark.example/fenmark/internal/util/planted"
)

// WorstCase is the state that the log allows in which most is energized: every switch that may be closed is, apart from Opened.
type WorstCase struct {
	term.LoadView
	// Opened is a switch that is about to open under load, or grid.None.
	Opened grid.SwitchIndex
}

// IsClosed implements limits.State.
func (v WorstCase) IsClosed(sw grid.SwitchIndex) bool {
	if planted.IsActive(planted.NoReservation) || planted.IsActive(planted.InDoubtAsOpen) && v.Contacts.IsSilent(sw) {
		return sw != v.Opened && v.Draft.IsClosed(sw)
	}
	return sw != v.Opened && v.Draft.MayBeClosed(sw)
}

type admissionView struct {
	WorstCase
	estimate  *estimate.Estimate
	authority Authority
	// interrupted lists the segments that lose supply when Opened opens.
	interrupted []grid.SegmentIndex
	// assumedOpen lists the switches that crews are assumed to have opened, which the log does not hold.
	assumedOpen []grid.SwitchIndex
	term        *termView
	// setLossTime takes each new value of term.SegmentTimes.LostAfter, which the LoadView must read from then on.
	setLossTime func(grid.SegmentIndex, time.Duration)
}

func (t *termView) newAdmissionView(e *estimate.Estimate, authority Authority) admissionView {
	return admissionView{
		WorstCase: WorstCase{t.NewLoadView(t.Now), grid.None}, estimate: e, authority: authority, term: t,
		setLossTime: t.SetLossTime,
	}
}

func (v admissionView) IsDead(segment grid.SegmentIndex) bool {
	return v.Draft.IsDead(segment) || slices.Contains(v.interrupted, segment)
}

func (v admissionView) LoadScale(segment grid.SegmentIndex) float64 {
	if slices.Contains(v.interrupted, segment) {
		return max(v.InterruptedScale(segment), v.LoadView.LoadScale(segment))
	}
	return v.LoadView.LoadScale(segment)
}

func (v admissionView) GetRecloseFactor(sw grid.SwitchIndex) float64 { return v.GetReservedFactor(sw) }

func (v admissionView) CheckEnergize(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	v.estimate = cmp.Or(v.term.FindSharedEstimate(segments), v.estimate)
	if err := v.checkObstacles(segments); err != nil {
		return err
	}
	for _, segment := range segments {
		if v.Draft.IsDead(segment) {
			v.setLossTime(segment, v.term.BoundLossTime(v.estimate, segment))
		}
	}
	if v.isProbe(sw, segments) {
		return v.checkProbe(sw, segments)
	}
	return cmp.Or(v.estimate.CheckEnergize(sw, segments), checkSegmentModes(v.Draft, segments, v.authority))
}

func (v admissionView) isProbe(sw grid.SwitchIndex, segments []grid.SegmentIndex) bool {
	return (v.authority == Probe || v.authority == AutomaticProbe) && v.Links.HasLineTest(sw) &&
		!slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool { return v.Draft.Segment(segment).Probed })
}

// CheckSupply refuses a lost source, a source with an unknown load, and a tag.
// Only an operator's own close, whose effects warn of it, may pass a tag.
func (v admissionView) CheckSupply(segments []grid.SegmentIndex) error {
	if bus := segments[len(segments)-1]; v.Draft.IsLostSourceSegment(bus) {
		return fmt.Errorf("its source %s is lost", v.Model.Sources[v.Model.Segments[bus].Source].ID)
	}
	if index := slices.IndexFunc(segments, v.Draft.IsSegmentTagged); index >= 0 && v.authority != ByOperator {
		return fmt.Errorf("its supply passes through segment %s, which carries a tag", v.Model.SegmentID(segments[index]))
	}
	return v.term.CheckSourceLoad(segments[len(segments)-1])
}

func (v admissionView) CheckJoin(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	if v.term.MayTestLine(sw) {
		return errors.New("a dead close would bypass the switch's own line test")
	}
	return cmp.Or(v.checkObstacles(segments), v.estimate.CheckJoin(segments), checkSegmentModes(v.Draft, segments, v.authority))
}

// MayBeClosingDead also covers a dead close that a lost log entry may have released.
func (v admissionView) MayBeClosingDead(sw grid.SwitchIndex) bool {
	record := v.Draft.Switch(sw)
	return (record.Pending.GetDead() || record.Unverified && v.term.MayLackLineTest(sw)) &&
		v.Now < v.term.GetSettledTime(sw)
}

func (v admissionView) IsOpenMarkContradicted(sw grid.SwitchIndex) bool {
	device := &v.Model.Switches[sw]
	if device.Remote || v.Draft.IsClosed(sw) || device.NormallyOpen && !v.Draft.Switch(sw).Inferred.GetByPerson() ||
		slices.ContainsFunc(device.Segments[:], v.Draft.IsDead) {
		return false
	}
	return slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
		return v.Model.Segments[side].Source == grid.None && !v.Walker.WalkToSource(
			func(other grid.SwitchIndex, _ grid.SegmentIndex) bool { return v.Draft.MayBeClosed(other) }, side).IsSupplied()
	})
}

func (v admissionView) checkObstacles(segments []grid.SegmentIndex) error {
	for _, segment := range segments {
		if cause := v.term.FindObstacle(segment, v.authority); cause != nil {
			return fmt.Errorf("segment %s: %w", v.Model.SegmentID(segment), cause)
		}
	}
	tags := v.Draft.ListReachedTags(v.Walker, segments, func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.IsDead(far) && sw != v.Opened && !slices.Contains(v.assumedOpen, sw)
	})
	if index := slices.IndexFunc(tags, v.authority.isBlockedBy); index >= 0 {
		segment := v.Model.Buses[tags[index].Bus].Segment
		return fmt.Errorf("a switch under an order, or with an open mark that a tag's holder has not attested, "+
			"may be closed: segment %s: %w", v.Model.SegmentID(segment), v.term.FindObstacle(segment, v.authority))
	}
	return nil
}

// The obstacles that people, and the loss of what people logged, put in the way of a close.
var (
	ErrTagged      = errors.New("it carries a do-not-energize tag")
	ErrTaggedZone  = errors.New("a tag lies behind a fuse or an open mark that its holder has not attested")
	ErrLiveLine    = errors.New("it carries a live-line tag, so only an operator's own close may energize it")
	ErrUnheard     = errors.New("log entries may have been lost, and a controller that may have witnessed its tag has not been heard since")
	ErrHeld        = errors.New("a person opened its switch or rejected its plan")
	ErrSilentHeld  = errors.New("only a held switch divides it from a held or tagged segment, and its controller is silent, so a person may have closed it")
	ErrUnpatrolled = errors.New("no fault was reported found on its trunk, so it may hold one behind a fuse")
	ErrUnexplained = errors.New("no reported trip or command explains its outage, so a person may have opened a switch")
)

// FindObstacle returns what, apart from the indications, forbids energizing segment, or nil.
// Only an operator's close of a named switch passes a hold. The caller of a probe names no switch, and may not know.
func (t *termView) FindObstacle(segment grid.SegmentIndex, authority Authority) error {
	switch record := t.Draft.Segment(segment); {
	case !t.Draft.HasOnlyLiveLineTags(segment):
		return ErrTagged
	case t.Draft.IsSegmentTagged(segment) && authority != ByOperator:
		return ErrLiveLine
	case authority.isBlockedBy(t.Draft.FindZoneTag(segment)):
		return ErrTaggedZone
	case record.Unpatrolled && authority != Probe:
		return ErrUnpatrolled
	case record.Dead && !t.IsTagLossExcluded(segment, t.Contacts.IsWitnessChecked):
		return ErrUnheard
	case (record.Held || record.Dead && t.AwaitsOperatorOpen(segment)) && authority != ByOperator:
		return ErrHeld
	case t.Draft.IsOutageUnexplained(segment) && authority != ByOperator:
		return ErrUnexplained
	case authority != ByOperator && t.FindSilentHeldSwitch(segment) != grid.None:
		return ErrSilentHeld
	}
	return nil
}

// FindSilentHeldSwitch returns a held switch with a silent controller between segment and a dead one that is held or tagged, or grid.None.
// A crew may be at that switch, and no sensor shows its close while both sides are dead.
func (t *termView) FindSilentHeldSwitch(segment grid.SegmentIndex) grid.SwitchIndex {
	for _, sw := range t.Model.Segments[segment].Switches {
		if device := &t.Model.Switches[sw]; t.Draft.Switch(sw).Held && device.Remote && t.Contacts.IsSilent(sw) {
			if far := device.Across(segment); t.Draft.IsDead(far) && (t.Draft.Segment(far).Held || t.Draft.IsSegmentTagged(far)) {
				return sw
			}
		}
	}
	return grid.None
}

// CheckClose returns why a close of sw that needs supply now would not be admitted, or nil.
func (r *Releaser) CheckClose(sw grid.SwitchIndex, authority Authority) error {
	if r.IsDeadSwitch(sw) {
		return admit.ErrNoSupply
	}
	_, err := r.applyCloseCheck(r.computeCloseCheck(r.NewEstimate(), sw, authority))
	return err
}

// closeCheck is the result of the admission check.
type closeCheck struct {
	energized []grid.SegmentIndex
	err       error
	// lossTimes holds the bounds that the estimate gives the outages of the segments that the close reaches.
	lossTimes []lossTime
}

type lossTime struct {
	segment   grid.SegmentIndex
	lostAfter time.Duration
}

// computeCloseCheck changes nothing but Data.UtilityLoad, and that only under an allowance for the whole utility.
func (r *Releaser) computeCloseCheck(e *estimate.Estimate, sw grid.SwitchIndex, authority Authority) (check closeCheck) {
	view := r.newAdmissionView(e, authority)
	view.collectLossTimes(&check.lossTimes)
	check.energized, check.err = r.Admission.CheckClose(view, sw, view.PeakScale)
	return check
}

// collectLossTimes makes v append its new loss times to lossTimes, and read them there, so that it changes no Times.
func (v *admissionView) collectLossTimes(lossTimes *[]lossTime) {
	var lostAfter indexmap.Map[grid.SegmentIndex, *lossTime]
	t := v.term
	v.setLossTime = func(segment grid.SegmentIndex, at time.Duration) {
		*lossTimes = append(*lossTimes, lossTime{segment, at})
		lostAfter.Set(segment, &(*lossTimes)[len(*lossTimes)-1])
	}
	v.GetLossTime = func(segment grid.SegmentIndex) time.Duration {
		if bound := lostAfter.Get(segment); bound != nil {
			return t.ResolveLossTime(segment, bound.lostAfter)
		}
		return t.ResolveLossTime(segment, t.Times[segment].LostAfter)
	}
}

// applyCloseCheck stores the loss times of check, and returns the segments that the close energizes.
func (r *Releaser) applyCloseCheck(check closeCheck) ([]grid.SegmentIndex, error) {
	for _, bound := range check.lossTimes {
		r.SetLossTime(bound.segment, bound.lostAfter)
	}
	return check.energized, check.err
}
