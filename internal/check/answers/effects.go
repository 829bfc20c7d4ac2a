package answers

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// settlingTime is how long the log may need to settle the supply that follows from its positions.
const settlingTime = 3 * time.Second

var (
	movePattern      = regexp.MustCompile(`^(Opening|Closing) (\S+) (?:drops|energizes) (.*)\.$`)
	customersPattern = regexp.MustCompile(`([\d,]+) customers? on `)
	livePattern      = regexp.MustCompile(`^Segment (\S+) (?:is|stays) LIVE|^There is supply, and no known fault, in (.*)`)
	deadPattern      = regexp.MustCompile(`^No further close energizes segment (\S+)\. `)
	heldPattern      = regexp.MustCompile(
		`^Automation leaves (.*) dead until the hold|^This holds .*\((.*)\) out of supply|^Opening \S+ drops .*\((.*)\)`)
)

// heldClaim says that automation does not energize segments until a further write.
type heldClaim struct {
	statement
	segments []grid.SegmentIndex
}

// checkEffects takes an entry that was applied at the time at, and the state before it.
func (c *checker) checkEffects(before *state.State, entry *statepb.Entry, at time.Duration) {
	for _, receipt := range entry.Receipts {
		if !slices.Contains([]string{"PlaceTag", "ReleaseTag", "SetForecast"}, receipt.Action) {
			c.writeTimes = append(c.writeTimes, at)
		}
		for _, effect := range receipt.Effects {
			s := statement{c, "effect", effect.Text, at}
			parseMatch := func(pattern *regexp.Regexp) []grid.SegmentIndex {
				if match := pattern.FindStringSubmatch(effect.Text); match != nil {
					return c.parseSegments(strings.Join(match[1:], " "))
				}
				return nil
			}
			s.expectSupply(true, parseMatch(livePattern)...)
			s.expectSupply(false, parseMatch(deadPattern)...)
			// A mark may be false, and then holds only what it would have cut off.
			if held := parseMatch(heldPattern); len(held) > 0 && receipt.Action != "MarkSwitch" {
				c.heldClaims = append(c.heldClaims, heldClaim{s, held})
			}
			if match := movePattern.FindStringSubmatch(effect.Text); match != nil {
				s.checkMove(before, match[2], match[1] == "Closing", match[3])
			}
		}
	}
}

// checkMove compares the customers in load with those whose supply the move of the switch id changed. It needs the
// log before to have every other position right, and nothing else to happen around the move.
func (s statement) checkMove(before *state.State, id string, isClose bool, load string) {
	var move *trace.Record
	for _, change := range s.listChanges(period{s.at, s.at}.widen(reportTimeout)) {
		if change.Switch == id && change.Position == trace.PositionOf(isClose) && isByPersonOrCommand(change) &&
			(move == nil || (change.T-s.at).Abs() < (move.T-s.at).Abs()) {
			move = change
		}
	}
	if move == nil || strings.Contains(load, " more (") || !s.hasTruePositions(before, id) ||
		len(s.listChanges(period{min(move.T, s.at) - settlingTime, max(move.T, s.at)})) > 1 {
		return
	}
	statedCount, actualCount := 0, 0
	for _, match := range customersPattern.FindAllStringSubmatch(load, -1) {
		count, _ := strconv.Atoi(strings.ReplaceAll(match[1], ",", "")) // The pattern admits only digits.
		statedCount += count
	}
	for _, interruption := range s.input.Interruptions {
		if isClose && !interruption.IsOpen && interruption.End == move.T || !isClose && interruption.Start == move.T {
			actualCount += interruption.Customers
		}
	}
	s.expect(statedCount == actualCount, "the move changed the supply of %d customers", actualCount)
}

// hasTruePositions reports that logged agrees with the plant on each source, and on each switch but exceptID.
func (s statement) hasTruePositions(logged *state.State, exceptID string) bool {
	now := period{s.at, s.at}
	for sw := range grid.SwitchIndex(len(logged.Model.Switches)) {
		id := logged.Model.Switches[sw].ID
		if own, exists := s.Model.SwitchByID[id]; exists && id != exceptID &&
			!s.wasInPosition(own, logged.IsClosed(sw) && !logged.HasBlown(sw), now) {
			return false
		}
	}
	for source := range grid.SourceIndex(len(logged.Model.Sources)) {
		if logged.IsSourceLost(source) != s.sourceLosses[s.Model.SourceByID[logged.Model.Sources[source].ID]].overlaps(now) {
			return false
		}
	}
	return true
}

// checkHeldClaims requires that no command ends the outage of a held segment before another write or move by hand.
func (c *checker) checkHeldClaims() {
	for _, claim := range c.heldClaims {
		window := period{claim.at, c.end}
		if index, _ := slices.BinarySearch(c.writeTimes, claim.at); index+1 < len(c.writeTimes) {
			window.end = c.writeTimes[index+1]
		}
		if c.Evidence.MayLoseEntries(window.start, window.end) {
			continue
		}
		for _, segment := range claim.segments {
			claim.expect(!c.isEnergizedByCommand(segment, window), "a command energized %s", c.Model.SegmentID(segment))
		}
	}
}

// isEnergizedByCommand reports that the first supply of segment in window came from a close that was commanded in it.
func (c *checker) isEnergizedByCommand(segment grid.SegmentIndex, window period) bool {
	index := slices.IndexFunc(c.outages[segment], func(outage period) bool { return outage.end > window.start })
	if index < 0 || c.outages[segment][index].end >= window.end {
		return false
	}
	// An open that failed, or that nobody made, has begun no outage to hold.
	start := c.outages[segment][index].start
	if start > window.start && !slices.ContainsFunc(c.listChanges(period{start, start}), isByPersonOrCommand) {
		return false
	}
	end := c.outages[segment][index].end
	return slices.ContainsFunc(c.listChanges(period{end, end}), func(change *trace.Record) bool {
		return change.Cause == trace.CauseCommand && change.CommandT > window.start+settlingTime
	})
}

func isByPersonOrCommand(change *trace.Record) bool {
	return change.Cause == trace.CauseCommand || change.Cause == trace.CauseManual
}
