package soak

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	never = time.Duration(math.MaxInt64)
	// searchTimeout bounds porcupine's search for one tag. Reaching it fails the check.
	searchTimeout = time.Minute
)

// tagState is the sequential specification's state for one tag. A zero id or
// version has not been observed yet, because its write had an unknown outcome.
type tagState struct {
	isPlaced, isConfirmed            bool
	holder, bus, switchID            string
	id, placeVersion, releaseVersion uint64
	// releaseKey is the idempotency key of the write that released the tag.
	releaseKey string
}

func (s *tagState) isHeld() bool { return s.isPlaced && s.releaseKey == "" }

// matchValue reports whether observed agrees with *known, which it sets if that is still zero.
func matchValue(known *uint64, observed uint64) bool {
	*known = cmp.Or(*known, observed)
	return *known == observed && observed != 0
}

func (s *tagState) applyPlacement(call *Call) bool {
	if call.DryRun {
		return call.Outcome == Unknown || call.Outcome == Accepted && call.Version == 0
	}
	s.isPlaced, s.holder, s.bus, s.switchID = true, call.Caller, call.Bus, call.Switch
	return call.Outcome == Unknown || call.Outcome == Accepted && matchValue(&s.id, call.ID) && matchValue(&s.placeVersion, call.Version)
}

func (s *tagState) applyRelease(call *Call) bool {
	expected := Accepted
	switch {
	case s.releaseKey == call.Key:
	case !s.isHeld():
		expected = NotFound
	case call.Caller != s.holder && (call.Caller != administratorName || !call.Override):
		expected = Forbidden
	default:
		s.releaseKey = call.Key
	}
	return call.Outcome == Unknown || call.Outcome == expected && (expected != Accepted || matchValue(&s.releaseVersion, call.Version))
}

// applyList allows confirmation at any time, and its reversal only by a takeover.
func (s *tagState) applyList(listed *ListedTag) bool {
	if listed == nil || !s.isHeld() {
		return listed == nil && !s.isHeld()
	}
	wasConfirmed := s.isConfirmed
	s.isConfirmed = listed.Confirmed
	return matchValue(&s.id, listed.ID) && listed.Holder == s.holder && listed.Bus == s.bus && listed.Switch == s.switchID &&
		(listed.Confirmed || !wasConfirmed)
}

func buildTagModel(name string) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return tagState{} },
		Step: func(previous, input, _ any) (bool, any) {
			state, isLegal := previous.(tagState), false
			switch call := input.(*Call); call.Method {
			case PlaceTag:
				isLegal = state.applyPlacement(call)
			case ReleaseTag:
				isLegal = state.applyRelease(call)
			case SetClosingStopped: // a takeover
				state.isConfirmed, isLegal = false, true
			default:
				isLegal = state.applyList(call.findTag(name))
			}
			return isLegal, state
		},
	}
}

// checkLinearizability checks each tag's writes against every list. That a
// list is one snapshot of all tags follows from checkSnapshots.
func (r *Report) checkLinearizability(tags []*tagHistory, lists, takeovers []*Call) {
	for _, tag := range tags {
		var operations []porcupine.Operation
		hasUnknownAttempt := map[string]bool{}
		for _, call := range tag.writes {
			operation := porcupine.Operation{Input: call, Call: int64(call.Sent), Return: int64(call.Returned)}
			if call.Outcome == Unknown {
				// The first such attempt can take effect whenever a later one with its key can.
				if hasUnknownAttempt[call.Key] {
					continue
				}
				hasUnknownAttempt[call.Key], operation.Return = true, int64(never)
			}
			operations = append(operations, operation)
		}
		// Outside this period a list without the tag is legal in every order, so it is left out.
		start, end := tag.placeSent, tag.releaseReturned
		for _, call := range slices.Concat(lists, takeovers) {
			if call.Returned >= start && call.Sent <= end {
				operations = append(operations, porcupine.Operation{Input: call, Call: int64(call.Sent), Return: int64(call.Returned)})
			}
		}
		for _, call := range tag.lists {
			if call.Returned < start || call.Sent > end {
				operations = append(operations, porcupine.Operation{Input: call, Call: int64(call.Sent), Return: int64(call.Returned)})
			}
		}
		r.LinearizedOperations += len(operations)
		if result := porcupine.CheckOperationsTimeout(buildTagModel(tag.name), operations, searchTimeout); result != porcupine.Ok {
			r.addViolation(NotLinearizable, time.Duration(operations[0].Call), "the %d calls on tag %q have no linearization (porcupine: %s)", len(operations), tag.name, result)
		}
	}
}
