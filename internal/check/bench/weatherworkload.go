package bench

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
)

const (
	weatherFeederCount = 200
	// The full fleet has 200,000 controllers and 750,000 fuses.
	fullFeederCount = 25_000
	// A hurricane leaves fullFaultCount permanent faults on it in a day.
	fullFaultCount, builtUpFaultCount = 60_000, 25_000
	fullSpeedUp                       = 4
	siteRoundTripMS                   = 10
)

// defineWeather returns a storm of a kind on the ordinary family, with no replica failure, as changed by adjust.
func defineWeather(name, description string, kind generate.StormKind, adjust func(*Workload)) Workload {
	w := Workload{Name: name, Description: description, Storm: generate.GetWeatherOptions(kind)}
	w.Network.Family, w.Network.FeederCount, w.Storm.ReplicaFailureCount = generate.FamilyOrdinary, weatherFeederCount, 0
	w.Targets = map[string]float64{metricAvoidableShare: 3, metricNeedless: 0.2, metricWrongAnswers: 0}
	if kind == generate.KindHurricane || kind == generate.KindDerecho {
		w.Targets[metricRestoreP50], w.Targets[metricRestoreP99] = 25, 45
	}
	adjust(&w)
	return w
}

func listWeatherWorkloads() []Workload {
	return []Workload{
		defineWeather("hurricane", "200 ordinary feeders, the worst 2 h of a hurricane; for --mode simulate",
			generate.KindHurricane, func(w *Workload) { w.Storm.Window = 2 * time.Hour }),
		defineWeather("hurricane-peak", "1,500 ordinary feeders, the worst 10 min of a hurricane, leader killed",
			generate.KindHurricane, func(w *Workload) {
				w.Network.FeederCount, w.Storm.Window, w.Storm.KillLeaderAtPeak = referenceFeederCount, 10*time.Minute, true
			}),
		defineWeather("hurricane-full", "25,000 ordinary feeders, 25,000 faults built up, 10 min at 4 times the peak, a site lost",
			generate.KindHurricane, adjustFullHurricane),
		defineWeather("derecho", "200 ordinary feeders, a derecho of 1 h; for --mode simulate",
			generate.KindDerecho, func(*Workload) {}),
		defineWeather("ice-days", "50 ordinary feeders, 3 days of ice and repairs; for --mode simulate",
			generate.KindIce, func(w *Workload) {
				w.Network.FeederCount, w.Storm.QueriesPerS = 50, 1
				w.Targets[metricOffNormal], w.Targets[metricRestrictions] = 0, 0
				w.Targets[metricReportError], w.Targets[metricUnlistedRepairs] = 1, 0
			}),
		defineWeather("grid-loss", "200 ordinary feeders, 3 groups of substations lost in 2 h; for --mode simulate",
			generate.KindGridLoss, func(*Workload) {}),
		defineWeather("grid-return", "25,000 ordinary feeders, every source lost, and returning in 50 blocks",
			generate.KindGridReturn, func(w *Workload) {
				useFullFleet(w)
				w.ChangeScenario, w.Targets = placeReplicasAtSites, map[string]float64{
					metricBlockCurrent: 20, metricElections: 0,
					metricBreakerOpenMax: 15, metricBreakersUnopened: 0, metricFirstMinuteRefused: 5,
				}
			}),
	}
}

// useFullFleet gives w the full fleet, with five replicas at three sites, and its readers.
func useFullFleet(w *Workload) {
	w.Network.FeederCount, w.Storm.ReplicaCount, w.Storm.QueriesPerS, w.ConsoleCount = fullFeederCount, 5, 1000, 200
}

func placeReplicasAtSites(s *scenario.Scenario) {
	s.ReplicaSites, s.SiteRoundTripMS = []int{0, 0, 1, 1, 2}, siteRoundTripMS
}

// adjustFullHurricane plays the day's storm fullSpeedUp times as fast, from the last fault that is built up.
// In the busiest second the leader's site is lost, for the rest of the run.
func adjustFullHurricane(w *Workload) {
	useFullFleet(w)
	w.Storm.Duration, w.Storm.Window, w.Storm.KillLeaderAtPeak = 24*time.Hour/fullSpeedUp, 10*time.Minute, true
	w.Storm.FaultsPerFeeder = float64(fullFaultCount) / fullFeederCount
	w.Storm.EarlierShare = float64(builtUpFaultCount) / fullFaultCount
	w.Targets = map[string]float64{
		metricRestoreP99: 45, metricFirstClose: 1, metricQueryP99: 20, metricElections: 1,
		metricLeaderCores: 3, metricLeaderMemory: 6 << 10, metricLongestTurn: 50,
	}
	w.ChangeScenario = func(s *scenario.Scenario) {
		placeReplicasAtSites(s)
		if kill := slices.IndexFunc(s.Events,
			func(e scenario.Event) bool { return e.Type == scenario.ReplicaKill }); kill >= 0 {
			s.Events[kill].Replicas, s.Events[kill].ForS = []scenario.ReplicaSelector{scenario.LeaderSite}, 0
		}
	}
}
