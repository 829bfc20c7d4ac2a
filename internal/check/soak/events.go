package soak

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// checkEvents checks that every reader saw one history, with no loss or repetition, and that its
// audit log agrees with calls. Replica 0's replay is the reference.
func (r *Report) checkEvents(batches []*EventBatch, calls []*Call, s *scenario.Scenario) {
	var reference []StreamedEvent
	var referenceEnd, lastWrite uint64
	// reached holds the last version of each replica's replay, and then that of the resuming reader.
	reached := make([]uint64, s.Replicas+1)
	for _, batch := range batches {
		reader := s.Replicas
		if batch.IsReplay {
			reader = batch.Replica
		}
		reached[reader] = batch.Through
		if reader == 0 {
			reference, referenceEnd = append(reference, batch.Events...), batch.Through
		}
	}
	r.Events = len(reference)
	for _, batch := range batches {
		r.checkBatch(batch, reference, referenceEnd, isTakeoverGap(batch, calls))
	}
	for _, call := range calls {
		if call.isWrite() {
			lastWrite = max(lastWrite, call.Version)
		}
	}
	if slices.Min(reached) < lastWrite {
		r.addViolation(NoProgress, s.Duration(), "the replays and the resuming stream reached versions %v, expected at least %d", reached, lastWrite)
	}
	r.checkAuditLog(reference, calls, s.Duration())
}

// isTakeoverGap reports that the gap of batch is the one that a takeover leaves. checkAuditLog finds any write in it.
func isTakeoverGap(batch *EventBatch, calls []*Call) bool {
	return slices.ContainsFunc(calls, func(call *Call) bool { return call.IsTakeover && call.Version == batch.GapEnd })
}

func (r *Report) checkBatch(batch *EventBatch, reference []StreamedEvent, referenceEnd uint64, mayHaveGap bool) {
	if batch.GapEnd != 0 && batch.IsReplay && !mayHaveGap {
		r.addViolation(EventsDiffer, batch.Received, "replica %d still lacks versions %d to %d after the last failure", batch.Replica, batch.After+1, batch.GapEnd)
	} else if batch.GapEnd != 0 {
		r.EventGaps++
	}
	countThrough := func(events []StreamedEvent, version uint64) int {
		return sort.Search(len(events), func(index int) bool { return events[index].Version > version })
	}
	first, last := countThrough(reference, max(batch.After, batch.GapEnd)), countThrough(reference, batch.Through)
	expected, actual := reference[first:max(first, last)], batch.Events[:countThrough(batch.Events, referenceEnd)]
	if batch.Through < batch.After || !slices.Equal(actual, expected) {
		r.addViolation(EventsDiffer, batch.Received, "replica %d streamed %d events for versions %d to %d, which differ from the %d of replica 0's replay",
			batch.Replica, len(actual), batch.After+1, batch.Through, len(expected))
	}
}

// checkAuditLog checks that an accepted write is logged once, with its caller
// and version; one with an unknown outcome at most once; and no other write.
func (r *Report) checkAuditLog(events []StreamedEvent, calls []*Call, end time.Duration) {
	// attemptByKey holds each key's accepted attempt, else one with an unknown outcome, else nil.
	attemptByKey := map[string]*Call{}
	for _, call := range calls {
		if known, isSeen := attemptByKey[call.Key]; call.mayTakeEffect() && (known == nil || call.Outcome == Accepted) {
			attemptByKey[call.Key] = call
		} else if !isSeen && call.isWrite() {
			attemptByKey[call.Key] = nil
		}
	}
	isLogged := map[string]bool{}
	for _, event := range events {
		call, isOperatorWrite := attemptByKey[event.Reason]
		if !isOperatorWrite || event.Caller == "" {
			continue
		}
		if call == nil || isLogged[event.Reason] || call.Caller != event.Caller || call.Outcome == Accepted && call.Version != event.Version {
			r.addViolation(AuditLogWrong, end, "version %d logs key %q for caller %q: a second time, although it was refused, or with another caller or version",
				event.Version, event.Reason, event.Caller)
		}
		isLogged[event.Reason] = true
	}
	for _, call := range calls {
		if call.Outcome == Accepted && !call.IsTakeover && attemptByKey[call.Key] == call && !isLogged[call.Key] {
			r.addViolation(AuditLogWrong, call.Returned, "the audit log lacks key %q, which was accepted at version %d", call.Key, call.Version)
		}
	}
}
