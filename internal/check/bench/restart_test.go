package bench

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestGridReturnRestartsEachBlockWithItsSupply(t *testing.T) {
	workload, err := FindWorkload("grid-return")
	check(t, err)
	workload.Network.FeederCount = 700
	model, played, err := workload.Generate(nil, 1)
	check(t, err)
	var returnTimes, restartTimes []time.Duration
	sourceCount, allowanceCount, controllerCount := 0, 0, 0
	for _, event := range played.Events {
		switch endAt := scenario.Seconds(event.AtS + event.ForS).Round(time.Second); {
		case event.Type == scenario.SourceLoss:
			returnTimes, sourceCount = append(returnTimes, endAt), sourceCount+len(event.Sources)
		case event.Type == scenario.ControllerKill:
			restartTimes, controllerCount = append(restartTimes, endAt), controllerCount+len(event.Switches)
		case event.Action == scenario.ActionSetAllowance:
			allowanceCount++
		}
	}
	if len(returnTimes) != 50 || !slices.Equal(returnTimes, restartTimes) {
		t.Errorf("the sources return at %v and the controllers at %v, expected the same 50 times", returnTimes, restartTimes)
	}
	if sourceCount != len(model.Sources) || allowanceCount != sourceCount || controllerCount != 8*len(model.Feeders) {
		t.Errorf("the blocks have %d sources, %d allowances and %d controllers, expected those of %d sources and %d feeders",
			sourceCount, allowanceCount, controllerCount, len(model.Sources), len(model.Feeders))
	}
}

func TestBlockIsCurrentOnceMostOfItsPositionsAreKnown(t *testing.T) {
	run := Run{Scenario: &scenario.Scenario{DurationS: 100}}
	for _, id := range []string{"answering", "narrowband", "silent"} {
		run.Scenario.Events = append(run.Scenario.Events, scenario.Event{
			Type: scenario.ControllerKill, AtS: 10, ForS: 20, Switches: slices.Repeat([]string{id}, minBlockSize),
		})
	}
	for now := time.Duration(0); now < 100*time.Second; now += 100 * time.Millisecond {
		position := trace.Closed
		if now > 10*time.Second && now < 35*time.Second {
			position = trace.Unknown
		}
		silent := trace.Unknown
		if now < 10*time.Second {
			silent = trace.Closed
		}
		run.Records = append(run.Records, trace.Record{T: now, Type: trace.TypeQuery, Switches: []trace.SwitchPosition{
			{Switch: "answering", Position: position}, {Switch: "silent", Position: silent},
			{Switch: "narrowband", Position: position}, {Switch: "narrowband", Position: trace.Unknown},
		}})
	}
	if actual, expected := run.measureBlocks(), []float64{8, 8, 70}; !slices.Equal(actual, expected) {
		t.Errorf("the blocks are current after %v s, expected %v", actual, expected)
	}
}
