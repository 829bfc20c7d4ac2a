package linkscore

import (
	"math/rand/v2"
	"testing"
	"time"
)

// countProbesUntilImpaired draws probes that replicas 0 and 1 get answered with the given
// probabilities, unless the controller is silent. It returns limit if link 0 is never impaired.
func countProbesUntilImpaired(seed uint64, success [2]float64, silentShare float64, limit int) int {
	var history History
	random := rand.New(rand.NewPCG(seed, 0))
	for count := range limit {
		probe, isSilent := Probe{Polled: 0b11}, random.Float64() < silentShare
		for replica, probability := range success {
			if random.Float64() < probability && !isSilent {
				probe.Answered |= 1 << replica
			}
		}
		history.AddProbe(probe)
		if score := history.ScoreLink(0, 1, 0); score >= Impaired {
			return count + 1
		}
	}
	return limit
}

func TestEqualLinksAreNeverImpaired(t *testing.T) {
	const limit = 100_000
	for _, success := range []float64{0.9, 0.8, 0.5} {
		for _, silentShare := range []float64{0, 0.5, 0.95} {
			if count := countProbesUntilImpaired(1, [2]float64{success, success}, silentShare, limit); count < limit {
				t.Errorf("with success %g and silent share %g, a link is impaired after %d probes", success, silentShare, count)
			}
		}
	}
}

func TestWorseLinkIsImpaired(t *testing.T) {
	for _, c := range []struct {
		success     [2]float64
		silentShare float64
		limit       int
	}{
		{[2]float64{0, 0.9}, 0, 40}, {[2]float64{0.04, 0.9}, 0, 60}, {[2]float64{0.18, 0.9}, 0, 120},
		{[2]float64{0, 0.58}, 0, 70}, {[2]float64{0, 0.9}, 0.7, 160},
	} {
		for seed := range uint64(100) {
			if countProbesUntilImpaired(seed, c.success, c.silentShare, c.limit) == c.limit {
				t.Errorf("%+v, seed %d: the link is not impaired within the limit", c, seed)
			}
		}
	}
}

func TestOnlyOverdueProbesThatWereRequestedCountAgainstALink(t *testing.T) {
	history := History{{Polled: 0b10, Answered: 0b10}, {Polled: 0b11, Answered: 0b10}, {Polled: 0b11, Answered: 0b10, SentAt: time.Second}}
	if score := history.ScoreLink(0, 1, 0); score != onlyPeerAnswered {
		t.Errorf("score is %d, expected %d", score, onlyPeerAnswered)
	}
}

func TestRepairedLinkBecomesSound(t *testing.T) {
	var history History
	for range capacity {
		history.AddProbe(Probe{Polled: 0b11, Answered: 0b10})
	}
	for range Sound {
		if history.ScoreRecovery(0, 1, 0) == Sound {
			t.Fatal("the link is sound too early")
		}
		history.AddProbe(Probe{Polled: 0b11, Answered: 0b11})
	}
	if history.ScoreRecovery(0, 1, 0) != Sound {
		t.Error("the link is not sound")
	}
	for range 5 {
		history.AddProbe(Probe{Polled: 0b11, Answered: 0b10})
	}
	if score := history.ScoreLink(0, 1, 0); score != 5*onlyPeerAnswered {
		t.Errorf("score is %d after five more losses, expected %d", score, 5*onlyPeerAnswered)
	}
}
