package answers

import (
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// statement is the text of an alarm or an effect, which an operator read at the time at.
type statement struct {
	*checker
	kind, text string
	at         time.Duration
}

// parseSegments returns the plant's segments whose ids are words of text.
func (c *checker) parseSegments(text string) (segments []grid.SegmentIndex) {
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(" ,()", r) }) {
		if segment := c.findSegment(strings.TrimSuffix(word, ".")); segment != grid.None {
			segments = append(segments, segment)
		}
	}
	return segments
}

// expect counts a comparison, and records a falsehood unless isTrue.
func (s statement) expect(isTrue bool, format string, arguments ...any) {
	if s.ComparedCounts[s.kind+"s"]++; !isTrue {
		s.addFalsehood(s.at, "an %s is false: "+format+"\n  %s", slices.Concat([]any{s.kind}, arguments, []any{s.text})...)
	}
}

// expectSupply requires that each of segments has recently been live, or dead.
func (s statement) expectSupply(isLive bool, segments ...grid.SegmentIndex) {
	window := getRecentWindow(s.at)
	for _, segment := range segments {
		switch id := s.Model.SegmentID(segment); {
		case !s.isKnown(segment, window, s.at) || s.marks.overlaps(window):
		case len(s.getZone(segment).manual) > 0 && !s.isUnambiguous(segment, period{0, s.at}):
		case isLive:
			s.expect(s.wasLive(segment, window), "%s has no supply", id)
		default:
			// A fault can collapse the voltage before its trip.
			s.expect(s.wasDead(segment, period{window.start, s.at + settlingTime}), "%s has supply", id)
		}
	}
}

// expectFault requires that one of segments has had a fault.
func (s statement) expectFault(segments []grid.SegmentIndex) {
	if len(segments) == 0 {
		return
	}
	window := period{0, s.at}
	for _, outage := range s.outages[segments[0]] {
		if outage.start <= s.at && outage.end-outage.start > reportTimeout {
			window.start = outage.start - ambiguityTime
		}
	}
	for _, segment := range slices.Clone(segments) { // The rest of its zone may be listed a moment later.
		for _, sw := range s.Model.Segments[segment].Switches {
			if device := &s.Model.Switches[sw]; !device.Remote && !s.laterals.ContainsSwitch(device) {
				segments = append(segments, device.Across(segment))
			}
		}
	}
	if s.canLocateFaults(segments, window, s.at) {
		s.expect(s.hadFault(segments, window), "none of its segments has had a fault")
	}
}

// expectPosition requires that sw has recently been closed, or open.
func (s statement) expectPosition(sw grid.SwitchIndex, isClosed bool) {
	if s.Model.Switches[sw].Remote && s.hasReported(sw, s.at) {
		s.expect(s.wasInPosition(sw, isClosed, getRecentWindow(s.at)), "%s is in the other position", s.Model.Switches[sw].ID)
	}
}
