package answers

import (
	"slices"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/console"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const (
	// minVisibleTime is how long a state must last for a console to show it.
	minVisibleTime = 200 * time.Millisecond
	// alarmIntervalPerFeeder spaces the surveys of the alarms, so that their cost does not grow with the network.
	alarmIntervalPerFeeder = 100 * time.Millisecond
	// maxSurveyCount spaces them further in a long run.
	maxSurveyCount = 1000
)

func (c *checker) getAlarmInterval() time.Duration {
	return max(time.Duration(len(c.Model.Feeders))*alarmIntervalPerFeeder, c.end/maxSurveyCount)
}

// getRecentWindow returns the times whose reports need not have arrived by the time at.
func getRecentWindow(at time.Duration) period { return period{at - reportTimeout, at} }

// checkAlarms requires each alarm of current to have been true within reportTimeout of the time at.
func (c *checker) checkAlarms(current *state.State, at time.Duration, wallTime time.Time) {
	isSilent := func(sw grid.SwitchIndex) bool {
		own, exists := c.Model.SwitchByID[current.Model.Switches[sw].ID]
		return exists && !c.hasReported(own, at)
	}
	for _, alarm := range console.ListLoggedAlarms(current, isSilent, wallTime) {
		c.checkAlarm(alarm, at)
	}
}

// hasReported reports that the controller of sw has a record of the recent window of at, and has been in contact.
func (c *checker) hasReported(sw grid.SwitchIndex, at time.Duration) bool {
	return c.Evidence.IsReportDue(sw, at-reportTimeout, at) && !c.recordGaps[sw].overlaps(getRecentWindow(at))
}

func (c *checker) checkAlarm(alarm *fenmarkv1.Alarm, at time.Duration) {
	statement := statement{c, "alarm", alarm.Text, at}
	prefix, element, _ := strings.Cut(alarm.Id, "/")
	text, hedged, _ := strings.Cut(alarm.Text, ". Joined to a source, and may be LIVE: ")
	expectDead := func(names string) {
		statement.expectSupply(false, slices.DeleteFunc(c.parseSegments(names), func(segment grid.SegmentIndex) bool {
			return slices.Contains(c.parseSegments(hedged), segment)
		})...)
	}
	switch sw, isKnownSwitch := c.Model.SwitchByID[alarm.Switch]; prefix {
	case "outage":
		names, _, _ := strings.Cut(text, ":")
		expectDead(names)
	case "fault":
		sentence, _, _ := strings.Cut(text, ". ")
		expectDead(sentence)
		if names, _, _ := strings.Cut(sentence, ", which"); strings.HasPrefix(names, "Fault in") &&
			!strings.HasSuffix(names, " more") {
			statement.expectFault(c.parseSegments(names))
		}
	case "live", "supply":
		if strings.Contains(text, " is LIVE") || prefix == "supply" {
			statement.expectSupply(true, c.parseSegments(alarm.Segment)...)
		}
	case "parallel":
		statement.expectPosition(sw, true)
	case "held":
		if isKnownSwitch {
			statement.expectPosition(sw, false)
		}
	case "source", "returned":
		statement.expectSupply(prefix == "returned", c.Model.Sources[c.Model.SourceByID[element]].Segment)
	}
}
