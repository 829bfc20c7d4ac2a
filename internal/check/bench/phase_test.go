package bench

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/launch"
)

func TestFullHurricaneScalesWithTheFeeders(t *testing.T) {
	workload, err := FindWorkload("hurricane-full")
	check(t, err)
	workload.Network.FeederCount = fullFeederCount / 100
	_, played, err := workload.Generate(nil, 1)
	check(t, err)
	builtUpCount, peakCount, siteLossCount := 0, 0, 0
	for _, event := range played.Events {
		switch isPermanent := event.Type == scenario.Fault && event.ClearsAfter == 0; {
		case isPermanent && event.AtS < played.MeasureFromS:
			builtUpCount++
		case isPermanent:
			peakCount++
		case slices.Contains(event.Replicas, scenario.LeaderSite) && event.ForS == 0 && event.AtS > played.MeasureFromS:
			siteLossCount++
		}
	}
	// The peak hour has about a tenth of the day's faults, so ten minutes at four times its rate have 7%.
	if builtUpCount != builtUpFaultCount/100 || peakCount < 25 || peakCount > 65 || siteLossCount != 1 {
		t.Errorf("%d faults are built up, %d follow and %d sites are lost, expected 250, about 45 and 1",
			builtUpCount, peakCount, siteLossCount)
	}
}

func TestPhasesDivideTheRequestsAndTheLeadersTime(t *testing.T) {
	run := Run{Scenario: &scenario.Scenario{DurationS: 100, MeasureFromS: 20, Events: []scenario.Event{
		{Type: scenario.ReplicaKill, AtS: 40, Replicas: []scenario.ReplicaSelector{scenario.LeaderSite}},
		{Type: scenario.Fault, AtS: 70},
	}}}
	run.Records = []trace.Record{
		{Type: trace.TypeQuery, SentT: 41 * time.Second, T: 41*time.Second + 250*time.Millisecond},
		{Type: trace.TypeQuery, SentT: 42 * time.Second, T: 43 * time.Second, Refused: true},
	}
	run.Log.electionTimes, run.Log.slowTurns = []float64{40.3}, []interval{{40.5, 41}, {60, 62}}
	phases := run.measurePhases(&launch.Resources{Replicas: []launch.ReplicaResources{{Samples: []launch.ReplicaSample{
		{T: 41, Cores: 1, LoopS: map[string]float64{"idle": 1}},
		{T: 42, Leader: true, Cores: 3, LoopS: map[string]float64{"flush": 1}, LogWriteS: 0.5},
		{T: 43, Leader: true, Cores: 2, LoopS: map[string]float64{"flush": 0.5, "idle": 0.5}},
	}}}}, nil)
	var ends []string
	for _, phase := range phases {
		ends = append(ends, fmt.Sprint(phase.Name, " ", phase.EndS))
	}
	if expected := []string{"build-up 20", "storm 40", "failover 50", "storm 70", "quiet 100"}; !slices.Equal(ends,
		expected) {
		t.Fatalf("the phases end at %q, expected %q", ends, expected)
	}
	p := phases[2]
	actual := fmt.Sprint(p.QueryMS, "|", p.RefusedQueryPercent, p.ElectionCount, p.LongestTurnMS, p.Leader,
		p.Followers.MeanCores)
	if expected := "250.0 / 250.0 / 250.0 / 250.0|50 1 500 {2.5 0 map[flush:75 idle:25] 25} 1"; actual != expected {
		t.Errorf("the failover is %s, expected %s", actual, expected)
	}
}
