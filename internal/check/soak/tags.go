package soak

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// tagHistory is what the history says about one tag. An absent time is never.
type tagHistory struct {
	name string
	// writes holds the attempts that reached a leader or may have, and lists the answers that show the tag.
	writes, lists []*Call
	// placement is the first attempt that may have placed the tag.
	placement *Call
	// placeVersion and releaseVersion are 0 unless a write was accepted.
	placeVersion, releaseVersion uint64
	placeSent, confirmedAt       time.Duration
	// releaseSent is the first authorized attempt that may have released the tag.
	releaseSent time.Duration
	// releaseReturned is the first accepted release, and absentAt the first proof that the tag is gone.
	releaseReturned, absentAt time.Duration
}

// collectTags groups calls, which are ascending by Sent, by tag.
func collectTags(calls []*Call) []*tagHistory {
	var tags []*tagHistory
	byName := map[string]*tagHistory{}
	getTag := func(name string) *tagHistory {
		if byName[name] == nil {
			byName[name] = &tagHistory{name: name, placeSent: never, confirmedAt: never, releaseSent: never, releaseReturned: never, absentAt: never}
			tags = append(tags, byName[name])
		}
		return byName[name]
	}
	seenAt := map[*tagHistory]time.Duration{} // the tags that were listed, and are not known to be gone
	for _, call := range calls {
		if call.IsUnacknowledged {
			continue
		}
		if call.Tag != "" && call.Outcome != NotLeader {
			getTag(call.Tag).addWrite(call)
		}
		for _, listed := range call.Tags {
			tag := getTag(listed.Tag)
			tag.lists = append(tag.lists, call)
			if listed.Confirmed {
				tag.confirmedAt = min(tag.confirmedAt, call.Returned)
			}
			if len(tag.lists) == 1 {
				seenAt[tag] = call.Returned
			}
		}
		for tag, at := range seenAt {
			if call.isAcceptedList() && call.Sent > at && call.findTag(tag.name) == nil {
				tag.absentAt = min(tag.absentAt, call.Returned)
				delete(seenAt, tag)
			}
		}
	}
	return tags
}

func (t *tagHistory) addWrite(call *Call) {
	t.writes = append(t.writes, call)
	switch {
	case !call.mayTakeEffect():
	case call.Method == PlaceTag:
		if t.placement == nil {
			t.placement, t.placeSent = call, call.Sent
		}
		t.placeVersion = max(t.placeVersion, call.Version)
	case t.placement != nil && call.Caller == t.placement.Caller || call.Caller == administratorName && call.Override:
		t.releaseSent = min(t.releaseSent, call.Sent)
		if call.Outcome == Accepted {
			t.releaseVersion, t.releaseReturned, t.absentAt = call.Version, min(t.releaseReturned, call.Returned), min(t.absentAt, call.Returned)
		}
	}
}

// isProtecting reports whether a crew could rely on the tag at time now.
func (t *tagHistory) isProtecting(now time.Duration) bool {
	return t.confirmedAt < now && now < t.releaseSent
}

func (r *Report) checkLostTags(tags []*tagHistory, calls []*Call) {
	lists := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.isAcceptedList() && !c.IsUnacknowledged })
	for _, tag := range tags {
		if tag.confirmedAt == never {
			continue
		}
		r.ConfirmedTags++
		for _, list := range lists {
			if tag.isProtecting(list.Sent) && tag.isProtecting(list.Returned) && list.findTag(tag.name) == nil {
				r.addViolation(TagLost, list.Returned, "tag %q was confirmed at t=%.3f, nobody released it, and replica %d lists version %d without it",
					tag.name, tag.confirmedAt.Seconds(), list.Replica, list.Version)
				break
			}
		}
	}
}

// checkTaggedSwitches checks that neither a command nor a grant moves a switch under a confirmed tag.
func (r *Report) checkTaggedSwitches(tags []*tagHistory, records []trace.Record) {
	bySwitch := map[string][]*tagHistory{}
	for _, tag := range tags {
		if tag.placement != nil {
			bySwitch[tag.placement.Switch] = append(bySwitch[tag.placement.Switch], tag)
		}
	}
	for _, record := range records {
		if record.Type != trace.TypeLineTestFailed && record.Cause != trace.CauseCommand && record.Cause != trace.CauseGrant {
			continue
		}
		for _, tag := range bySwitch[record.Switch] {
			if tag.isProtecting(record.T) {
				r.addViolation(TaggedSwitchMoved, record.T, "switch %q operated (%s, cause %q) under tag %q, confirmed at t=%.3f",
					record.Switch, record.Type, record.Cause, tag.name, tag.confirmedAt.Seconds())
			}
		}
	}
}

// describeTags returns the events and the trace records that tell the auditor
// about the tags. A tag excuses an outage only if it is known to have existed.
func describeTags(tags []*tagHistory, end time.Duration) (events []scenario.Event, records []trace.Record) {
	for _, tag := range tags {
		if tag.placement == nil || tag.placeVersion == 0 && len(tag.lists) == 0 || tag.placeSent >= end {
			continue
		}
		event := scenario.Event{AtS: tag.placeSent.Seconds(), Type: scenario.Tag, Bus: tag.placement.Bus}
		if tag.placement.IsLiveLine {
			event.Kind = scenario.TagLiveLine
		}
		if tag.absentAt < end {
			event.ForS = (tag.absentAt - tag.placeSent).Seconds()
		}
		if event.Bus == "" {
			event.Type, event.Action, event.Switches = scenario.Operator, scenario.ActionTagSwitch, []string{tag.placement.Switch}
		}
		events = append(events, event)
		if event.Bus == "" || tag.confirmedAt >= min(tag.releaseSent, end) {
			continue
		}
		record := trace.Record{T: tag.confirmedAt, Type: trace.TypeTagConfirmed, Bus: event.Bus}
		record.LiveLine = tag.placement.IsLiveLine
		records = append(records, record)
		if tag.releaseSent < end {
			record.T, record.Type = tag.releaseSent, trace.TypeTagReleased
			records = append(records, record)
		}
	}
	return events, records
}
