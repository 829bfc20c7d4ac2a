package contact

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// While a replica lags, one old disk and one unreachable replica can hide a committed
// entry, unless a controller has witnessed it. Acknowledgements spread a witness only
// as statuses arrive, so the leader also sends it to witnessCount controllers once a replica
// has lagged for witnessDelay: witnessCopies times, and at most once in witnessInterval.
const (
	witnessCount    = 4
	witnessCopies   = 3
	witnessDelay    = 5 * time.Millisecond
	witnessInterval = 50 * time.Millisecond
)

// witnessRounds paces the messages that carry only a witness.
type witnessRounds struct {
	// sentVersion has been sent in copyCount rounds.
	sentVersion uint64
	copyCount   int
	// A round is due at dueAt unless every replica then holds dueVersion, which is 0 with none due.
	dueVersion uint64
	dueAt      time.Duration
	notBefore  time.Duration
	// choiceCount rotates the choice of controllers.
	choiceCount int
}

func (w *witnessRounds) getDeadline() time.Duration {
	if w.dueVersion == 0 {
		return noDeadline
	}
	return w.dueAt
}

// spreadWitness sends the committed position to a few controllers if a replica lacks it.
func (m *Manager) spreadWitness() {
	w, version := &m.witnessRounds, m.Committed.Version
	if w.sentVersion != version {
		w.sentVersion, w.copyCount = version, 0
	}
	if w.dueVersion <= m.minMatch {
		w.dueVersion = 0
	}
	if w.dueVersion != 0 && m.now >= w.dueAt {
		w.dueVersion, w.notBefore = 0, m.now+witnessInterval
		if m.sendWitnesses() {
			w.copyCount++
		}
	}
	if w.dueVersion == 0 && m.minMatch < version && w.copyCount < witnessCopies {
		w.dueVersion, w.dueAt = version, max(m.now+witnessDelay, w.notBefore)
	}
}

// sendWitnesses reports false if a controller's earlier witness had to be requested first.
func (m *Manager) sendWitnesses() bool {
	isComplete := true
	for _, sw := range m.ChooseWitnesses() {
		if m.IsWitnessChecked(sw) {
			m.queueAnswer(sw, priorityUrgentPoll)
			m.Counters["witness_sent"]++
		} else {
			m.startPolling(sw, 0)
			isComplete = false
		}
	}
	return isComplete
}

// ChooseWitnesses returns up to witnessCount controllers that are not silent. Radios fail by substation
// or by feeder, so they come from as many substations as possible, and from other feeders in each round.
func (m *Manager) ChooseWitnesses() (chosen []grid.SwitchIndex) {
	chosen, m.witnessRounds.choiceCount = m.SampleControllers(m.witnessRounds.choiceCount)
	return chosen
}

// SampleControllers returns up to witnessCount controllers in contact, spread over the substations. It takes them from
// a fixed sequence, after its first choiceCount elements, and also returns how many have been used then.
func (m *Manager) SampleControllers(choiceCount int) (chosen []grid.SwitchIndex, nextChoiceCount int) {
	substations := m.Model.Substations
	for range max(witnessCount, len(substations)) * witnessCount {
		choiceCount++
		switches := substations[choiceCount%len(substations)].Switches
		if len(switches) == 0 {
			continue
		}
		// Multiples of the golden ratio spread evenly over any range.
		_, fraction := math.Modf(float64(choiceCount/len(substations)) * math.Phi)
		if sw := switches[int(fraction*float64(len(switches)))]; !m.IsSilent(sw) && !slices.Contains(chosen, sw) {
			if chosen = append(chosen, sw); len(chosen) == witnessCount {
				break
			}
		}
	}
	return chosen, choiceCount
}
