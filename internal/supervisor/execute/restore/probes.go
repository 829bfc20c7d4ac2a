package restore

import "time"

const (
	// probeDelay lets a temporary fault vanish, and the healthy segments be restored, before the one automatic probe.
	probeDelay = 15 * time.Second
	// probeTimeout ends the attempts before a crew, or anyone who takes the line for dead, can be expected at it.
	probeTimeout = 2 * time.Minute
)

// probeFaults starts the automatic probes of the area of d that are due, and has the area woken for the others.
func (r *Restorer) probeFaults(d *decision) {
	for index, segment := range d.area {
		record := r.Draft.Segment(segment)
		if !d.segments[index].holdsFault || record.Probed ||
			!r.Draft.Feeder(r.Model.Segments[segment].Feeder).ProbesAutomatically {
			continue
		}
		// The fault may be older than its log entry.
		age := r.Draft.GetOutageAge(record)
		if max(age, r.GetDeadTime(segment)) > probeTimeout {
			continue
		}
		if age >= probeDelay && len(r.Draft.PlansServing(segment)) == 0 {
			r.releaser.StartAutomaticProbe(segment)
		}
		r.DueAreas.Schedule(segment, r.Now+max(probeDelay-age, reviewInterval))
	}
}
