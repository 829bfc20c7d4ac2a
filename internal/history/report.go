package history

import (
	"cmp"
	"context"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/zone"
)

// maxClockStep is how far the wall time of the log may go back with no logged step,
// as in an earlier release, without hiding an interruption from a report.
const maxClockStep = time.Hour

// BuildReport returns the report of a period as known at now, and the gaps in which one of its interruptions may have
// ended.
// All times are on the present clock: those from before a step of the wall clock are moved by that step.
func (r *Recorder) BuildReport(ctx context.Context, from, to, now time.Time) (*report.Report, []*fenmarkv1.HistoryGap,
	error) {
	var c *collector
	var version uint64
	r.ReadState(func(current *state.State) { c, version = newCollector(current, from, to, now), current.Version })
	view, err := r.OpenView(ctx, version)
	if err != nil {
		return nil, nil, err
	}
	steps, err := view.database.listClockSteps(version)
	if err != nil {
		return nil, nil, err
	}
	for _, gap := range view.Gaps {
		gap.ToUnixMs = steps.convertTime(gap.LastVersion, gap.ToUnixMs)
	}
	// An interruption that ended shortly before the period can still have avoided minutes in it.
	earliest := from.Add(-report.ManualSwitchingTime)
	gaps := selectGapsAfter(view.Gaps, from.UnixMilli())
	c.IsIncomplete = len(gaps) > 0
	err = view.ScanBackward("", version+1, func(event *fenmarkv1.Event) bool {
		steps.convertEvent(event)
		c.addEvent(event)
		return ctx.Err() == nil && event.UnixMs > earliest.Add(-maxClockStep).UnixMilli()
	})
	return c.buildReport(), gaps, cmp.Or(err, ctx.Err())
}

// collector turns events, newest first, into interruptions. A revision divides an interruption into parts, each with the figures of its own model.
type collector struct {
	report.Input
	model    *grid.Model
	laterals zone.LateralIndex
	// servedCount is the number of customers served at the event last taken.
	servedCount int
	// searches holds the events that open the search for a blown fuse.
	searches []*fenmarkv1.Event
	// refutedCounts holds, by segment, how many of the next restorations are withdrawn.
	refutedCounts map[string]int
	// loggedCounts holds, by segment, the index in Interruptions below which its own were first logged after the events still to come.
	loggedCounts map[string]int
	// revisionVersion is that of the last revision taken. laterParts indexes, by segment, the Interruptions that span it.
	revisionVersion uint64
	laterParts      map[string]int
	// predecessorCounts holds, by segment, how many dead ones that revision merged into it, and redatedParts its own.
	predecessorCounts map[string]int
	redatedParts      map[string]redatedPart
	// Interruptions from the index firstUncut on may continue from a revision that is still to come.
	firstUncut int
}

// redatedPart is an element of Interruptions that has taken its start from its continuation.
type redatedPart struct {
	index       int
	loggedStart time.Duration
}

// newCollector begins with what is still open in current.
func newCollector(current *state.State, from, to, now time.Time) *collector {
	servedCount := report.CountCustomers(current.Model)
	c := &collector{
		model: current.Model, laterals: current.Laterals, servedCount: servedCount,
		refutedCounts: map[string]int{}, loggedCounts: map[string]int{},
		Input: report.Input{
			Network: current.Model.Name, CustomerCount: servedCount,
			Origin: from, Duration: to.Sub(from), KnownDuration: now.Sub(from),
		},
	}
	for _, event := range listOpenOutages(current) {
		c.addInterruption(event).IsOpen = true
	}
	for _, source := range current.ListLostSources() {
		c.SourceLosses = append(c.SourceLosses, report.SourceLoss{
			Incident: current.GetSourceLoss(source).Incident, Source: current.Model.Sources[source].ID, IsOpen: true,
		})
	}
	return c
}

func (c *collector) buildReport() *report.Report {
	c.FusedSegments = report.ListFusedSegments(c.model, c.laterals, c.Interruptions)
	c.UnidentifiedFuseCount = c.countUnidentifiedFuses()
	return report.Build(c.Input)
}

func (c *collector) convertTime(unixMS int64) time.Duration {
	return time.UnixMilli(unixMS).Sub(c.Origin)
}

func (c *collector) addInterruption(event *fenmarkv1.Event) *report.Interruption {
	c.Interruptions = append(c.Interruptions, report.Interruption{
		Incident: event.Incident, Feeder: event.Feeder, Segment: event.Element, Customers: int(event.Customers), KW: event.Kw, ServedCount: c.servedCount,
		Start: c.convertTime(event.DeadSinceUnixMs), End: c.convertTime(cmp.Or(event.RestoredUnixMs, event.UnixMs)), HeldFault: event.HeldFault,
	})
	return &c.Interruptions[len(c.Interruptions)-1]
}

func (c *collector) addEvent(event *fenmarkv1.Event) {
	switch {
	case event.Kind == fenmarkv1.Event_KIND_OUTAGE_REFUTED:
		c.refutedCounts[event.Element]++
	case event.Kind == fenmarkv1.Event_KIND_SUPPLY_RESTORED && c.refutedCounts[event.Element] > 0:
		c.withdrawOutage(event)
	case event.Kind == fenmarkv1.Event_KIND_SUPPLY_RESTORED:
		if c.addInterruption(event); isCorrection(event) {
			c.loggedCounts[event.Element] = len(c.Interruptions)
		}
	case event.Kind == fenmarkv1.Event_KIND_SOURCE_RETURNED:
		c.SourceLosses = append(c.SourceLosses,
			report.SourceLoss{Incident: event.Incident, Source: event.Element,
				End: c.convertTime(cmp.Or(event.RestoredUnixMs, event.UnixMs))})
	case event.Kind == fenmarkv1.Event_KIND_SUPPLY_LOST:
		c.loggedCounts[event.Element] = len(c.Interruptions)
	case event.Kind == fenmarkv1.Event_KIND_CONDITION && strings.HasPrefix(event.Text, searchPrefix):
		c.searches = append(c.searches, event)
	case event.Kind == fenmarkv1.Event_KIND_OUTAGE_REVISED:
		c.addEarlierPart(event)
	case event.EarlierCustomersServed != nil:
		c.servedCount = int(*event.EarlierCustomersServed)
		if c.convertTime(event.UnixMs) >= c.Duration {
			c.CustomerCount = c.servedCount
		}
		if event.Version == c.revisionVersion { // The revisions follow the write in their entry.
			for i := c.firstUncut; i < len(c.Interruptions); i++ {
				c.Interruptions[i].ServedCount = c.servedCount
			}
		}
	}
}

// withdrawOutage takes the end of a refuted outage. Its replacement inherits its fault, and counts as logged when it was.
func (c *collector) withdrawOutage(event *fenmarkv1.Event) {
	c.refutedCounts[event.Element]--
	if index := c.loggedCounts[event.Element] - 1; index >= 0 && c.Interruptions[index].Segment == event.Element {
		replacement := &c.Interruptions[index]
		start := c.convertTime(event.DeadSinceUnixMs)
		isSameOutage := replacement.Incident == event.Incident || replacement.Start < start && start < replacement.End
		replacement.HeldFault = replacement.HeldFault || event.HeldFault && isSameOutage
	}
	if !isCorrection(event) {
		delete(c.loggedCounts, event.Element)
	}
}

func (c *collector) addEarlierPart(event *fenmarkv1.Event) {
	at := c.convertTime(event.UnixMs)
	if event.Version != c.revisionVersion {
		c.laterParts, c.predecessorCounts, c.redatedParts = map[string]int{}, map[string]int{}, map[string]redatedPart{}
		for i := c.firstUncut; i < len(c.Interruptions); i++ {
			if later := &c.Interruptions[i]; later.Start <= at && (later.IsOpen || later.End >= at) {
				c.laterParts[later.Segment] = i
			}
		}
		// Only the first that the log has continues the revised outage. A blown fuse's, which is found later, stays whole.
		for segment, i := range c.laterParts {
			if i >= c.loggedCounts[segment] {
				cutEarlierPart(&c.Interruptions[i], at)
			}
		}
		c.revisionVersion, c.firstUncut = event.Version, len(c.Interruptions)
	}
	index, isContinued := c.laterParts[event.Successor]
	if !isContinued && event.Successor != "" && !c.IsIncomplete {
		return // A correction has since withdrawn the outage, or ended it before the revision.
	}
	if part := c.addInterruption(event); isContinued {
		later := &c.Interruptions[index]
		cutEarlierPart(later, at)
		if c.predecessorCounts[event.Successor]++; event.Element == event.Successor {
			part.Start = at - later.EarlierTime // A finding or a late report may have dated the outage since.
			c.redatedParts[event.Successor] = redatedPart{len(c.Interruptions) - 1, c.convertTime(event.DeadSinceUnixMs)}
		}
		if redated, exists := c.redatedParts[event.Successor]; exists && c.predecessorCounts[event.Successor] > 1 {
			c.Interruptions[redated.index].Start = redated.loggedStart // later has the start of the earliest of them.
		}
		part.Rest, part.HeldFault = cmp.Or(later.Rest, &report.Rest{End: later.End, IsOpen: later.IsOpen}), part.HeldFault || later.HeldFault
	}
}

// cutEarlierPart makes later a continuation from the time at. It is idempotent.
func cutEarlierPart(later *report.Interruption, at time.Duration) {
	later.IsContinuation, later.EarlierTime, later.Start = true, later.EarlierTime+at-later.Start, at
}
