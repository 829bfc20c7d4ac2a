package history

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/wording"
)

// searchPrefix begins the text of the event that opens the search for a blown fuse.
const searchPrefix = "fault current may have opened a switch, so the supply is unknown behind "

// maxSearchDelay bounds the time from fault current to the event of its search, if the reports are prompt.
const maxSearchDelay = 15 * time.Second

// countUnidentifiedFuses returns the number of searches in the period that have led to no interruption.
func (c *collector) countUnidentifiedFuses() (count int) {
	byFeeder := map[string][]*report.Interruption{}
	for i := range c.Interruptions {
		byFeeder[c.Interruptions[i].Feeder] = append(byFeeder[c.Interruptions[i].Feeder], &c.Interruptions[i])
	}
	for _, search := range c.searches {
		at := c.convertTime(search.UnixMs)
		isFound := func(found *report.Interruption) bool {
			// A fuse that is found during an outage of its trunk has the incident of that outage.
			return (found.IsOpen || found.End > at) && found.Start <= at &&
				(found.Incident == search.Incident || found.HeldFault && found.Start > at-maxSearchDelay)
		}
		if at >= 0 && at < c.Duration && !slices.ContainsFunc(byFeeder[search.Feeder], isFound) {
			count++
		}
	}
	return count
}

// compareLateralIncidents records when the supply behind an incident's candidates became unknown, and when the incident
// ended. The interruption itself is recorded with its segments, once the switch that opened is known.
func (d *derivation) compareLateralIncidents() {
	var opened []uint64
	for _, incident := range d.entry.LateralIncidents {
		if d.before.GetLateralIncident(incident.Id) != nil || incident.Explained || slices.Contains(opened, incident.Id) {
			continue
		}
		opened = append(opened, incident.Id)
		var ids []string
		for _, candidate := range incident.Candidates {
			ids = append(ids, d.model.Switches[candidate.Switch].ID)
		}
		d.addEvent(fenmarkv1.Event_KIND_CONDITION, d.locateLateralIncident(incident),
			searchPrefix+"%s", wording.JoinNames(ids))
	}
	for _, id := range d.entry.RemovedIds {
		if incident := d.before.GetLateralIncident(id); incident != nil {
			d.addEvent(fenmarkv1.Event_KIND_CONDITION, d.locateLateralIncident(incident), "no switch awaits an inspection")
		}
	}
}

// locateLateralIncident files incident under its likeliest candidate.
func (d *derivation) locateLateralIncident(incident *statepb.LateralIncident) location {
	if len(incident.Candidates) == 0 {
		return location{incident: incident.Id}
	}
	device := &d.model.Switches[incident.Candidates[0].Switch]
	return location{incident: incident.Id, feeder: supervisor.GetFeederID(d.model, device.Feeder), element: device.ID}
}
