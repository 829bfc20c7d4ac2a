package execute

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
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
		return math.MaxInt64
	}
	return w.dueAt
}

// spreadWitness sends the committed position to a few controllers if a replica lacks it.
func (l *Leader) spreadWitness() {
	w, version := &l.witnessRounds, l.Committed.Version
	if w.sentVersion != version {
		w.sentVersion, w.copyCount = version, 0
	}
	if w.dueVersion <= l.progress.MinMatch {
		w.dueVersion = 0
	}
	if w.dueVersion != 0 && l.now >= w.dueAt {
		w.dueVersion, w.notBefore = 0, l.now+witnessInterval
		if l.sendWitnesses() {
			w.copyCount++
		}
	}
	if w.dueVersion == 0 && l.progress.MinMatch < version && w.copyCount < witnessCopies {
		w.dueVersion, w.dueAt = version, max(l.now+witnessDelay, w.notBefore)
	}
}

// sendWitnesses reports false if a controller's earlier witness had to be requested first.
func (l *Leader) sendWitnesses() bool {
	isComplete := true
	for _, sw := range l.chooseWitnesses() {
		if l.isWitnessChecked(sw) {
			l.send(sw, &fieldpb.Downlink{})
			l.Counters["witness_sent"]++
		} else {
			l.requestStatus(sw, 0)
			isComplete = false
		}
	}
	return isComplete
}

// chooseWitnesses returns up to witnessCount controllers that are not silent. Radios fail by substation
// or by feeder, so they come from as many substations as possible, and from other feeders in each round.
func (l *Leader) chooseWitnesses() (chosen []grid.SwitchIndex) {
	w, substations := &l.witnessRounds, l.model.Substations
	for range max(witnessCount, len(substations)) * witnessCount {
		w.choiceCount++
		switches := substations[w.choiceCount%len(substations)].Switches
		if len(switches) == 0 {
			continue
		}
		// Multiples of the golden ratio spread evenly over any range.
		_, fraction := math.Modf(float64(w.choiceCount/len(substations)) * math.Phi)
		if sw := switches[int(fraction*float64(len(switches)))]; !l.isSilent(sw) && !slices.Contains(chosen, sw) {
			if chosen = append(chosen, sw); len(chosen) == witnessCount {
				break
			}
		}
	}
	return chosen
}
