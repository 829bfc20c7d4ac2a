package successor

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// subject names one conclusion about one element of the model.
type subject struct{ conclusion, id string }

// conclusions maps each subject to a level, of which a higher one is more restrictive. It omits the level 0.
type conclusions map[subject]int

func (c conclusions) setFlag(conclusion, id string, isSet bool) {
	if isSet {
		c[subject{conclusion, id}] = 1
	}
}

// The levels of a verdict.
const (
	levelLineTest = 1 + iota
	levelRepairReport
	// levelAwaited is that of a verdict which awaits reports. No close reaches its segment, and any level may follow.
	levelAwaited
)

const verdictConclusion = "the verdict"

func convertVerdict(verdict estimate.Verdict) int {
	switch {
	case verdict == estimate.Pending || verdict == estimate.Provisional:
		return levelAwaited
	case !verdict.AllowsLineTest():
		return levelRepairReport
	}
	return levelLineTest
}

// listConclusions returns what restricts the closes of t. It changes nothing.
func listConclusions(t *term.Term) conclusions {
	c, e := conclusions{}, t.NewEstimate()
	c.setFlag("the stop of closing", "the system", t.Draft.Policy().ClosingStopped)
	for segment := range grid.SegmentIndex(len(t.Model.Segments)) {
		id, record := t.Model.SegmentID(segment), t.Draft.Segment(segment)
		if source := t.Model.Segments[segment].Source; source != grid.None {
			c.setFlag("the loss of the source", id, t.Draft.IsSourceLost(source))
			continue
		}
		if verdict := e.GetVerdict(segment); verdict != estimate.Clear {
			c[subject{verdictConclusion, id}] = convertVerdict(verdict)
		}
		c.setFlag("the outage", id, record.Dead)
		c.setFlag("the hold", id, t.Draft.NeedsRelease(segment))
		c.setFlag("a failed test", id, e.IsSuspect(segment))
		c.setFlag("the location by a test", id, e.HasFailedAlone(segment))
		c.setFlag("a lateral incident", id, len(t.Draft.ListIncidentsOfSegment(segment)) > 0)
		if record.UntestedSupplyCount > 0 {
			c[subject{"the count of untested supplies", id}] = int(record.UntestedSupplyCount)
		}
	}
	for sw := range grid.SwitchIndex(len(t.Model.Switches)) {
		device := &t.Model.Switches[sw]
		c.setFlag("the hold", device.ID, t.Draft.Switch(sw).Held)
		c.setFlag("the silence", device.ID, device.Remote && t.Contacts.IsSilent(sw) &&
			slices.ContainsFunc(device.Segments[:], t.Draft.IsDead))
		if t.Draft.MayConduct(sw) { // The epoch tells the doubt about one close from that about its repetition.
			c[subject{"a possible close", device.ID}] = 1 + int(t.Draft.Switch(sw).Pending.GetEpoch())
		}
	}
	return c
}
