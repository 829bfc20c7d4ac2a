package bench

import (
	"time"

	"fenmark.example/fenmark/internal/sim/generate"
)

const weatherFeederCount = 200

// defineWeather returns a storm of a kind on the ordinary family, with no replica failure, as changed by adjust.
func defineWeather(name, description string, kind generate.StormKind, adjust func(*Workload)) Workload {
	w := Workload{Name: name, Description: description, Storm: generate.GetWeatherOptions(kind)}
	w.Network.Family, w.Network.FeederCount, w.Storm.ReplicaFailureCount = generate.FamilyOrdinary, weatherFeederCount, 0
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
		defineWeather("derecho", "200 ordinary feeders, a derecho of 1 h; for --mode simulate",
			generate.KindDerecho, func(*Workload) {}),
		defineWeather("ice-days", "50 ordinary feeders, 3 days of ice and repairs; for --mode simulate",
			generate.KindIce, func(w *Workload) {
				w.Network.FeederCount, w.Storm.QueriesPerS = 50, 1
				w.Targets = map[string]float64{metricOffNormal: 0, metricRestrictions: 0}
			}),
		defineWeather("grid-loss", "200 ordinary feeders, 3 groups of substations lost in 2 h; for --mode simulate",
			generate.KindGridLoss, func(*Workload) {}),
	}
}
