package bench

import (
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// A block of restarted controllers is current at the end of the first currentInterval in which
// the queries got at least minCurrentAnswers of their positions, and knew currentShare as many of those as before
// any failure. That reference is needed because a narrowband radio leaves up to a third unknown at all times.
const (
	currentInterval   = 2 * time.Second
	currentShare      = 0.9
	minCurrentAnswers = 16
	// minBlockSize separates a block from the failures of single controllers.
	minBlockSize = 16
)

const referenceKey = time.Duration(-1)

// restartedBlock counts the answers about the controllers of one event, by interval since their restart.
type restartedBlock struct {
	restartAt                 time.Duration
	answerCounts, knownCounts map[time.Duration]int
	// The answers before referenceEnd count for the interval referenceKey.
	referenceEnd time.Duration
}

// measureBlocks returns, for each block of controllers that restarts, the seconds until it is current or the run ends.
func (r *Run) measureBlocks() (seconds []float64) {
	var blocks []*restartedBlock
	blockBySwitch := map[string]*restartedBlock{}
	referenceEnd := r.Scenario.Duration()
	for _, event := range r.Scenario.Events {
		if event.Type == scenario.SourceLoss || event.Type == scenario.ControllerKill {
			referenceEnd = min(referenceEnd, scenario.Seconds(event.AtS))
		}
	}
	for _, event := range r.Scenario.Events {
		restartAt := scenario.Seconds(event.AtS + event.ForS)
		if event.Type == scenario.ControllerKill && event.ForS > 0 && len(event.Switches) >= minBlockSize &&
			restartAt < r.Scenario.Duration() {
			blocks = append(blocks, &restartedBlock{restartAt, map[time.Duration]int{}, map[time.Duration]int{}, referenceEnd})
			for _, id := range event.Switches {
				blockBySwitch[id] = blocks[len(blocks)-1]
			}
		}
	}
	for index := 0; index < len(r.Records) && len(blocks) > 0; index++ {
		record := &r.Records[index]
		for _, answer := range record.Switches {
			if block := blockBySwitch[answer.Switch]; record.Type == trace.TypeQuery && block != nil {
				block.addAnswer(record.T, answer.Position)
			}
		}
	}
	for _, block := range blocks {
		seconds = append(seconds, block.findCurrentTime(r.Scenario.Duration()).Seconds())
	}
	return seconds
}

func (b *restartedBlock) addAnswer(t time.Duration, position trace.Position) {
	start := (t - b.restartAt).Truncate(currentInterval)
	if t < b.referenceEnd {
		start = referenceKey
	} else if t < b.restartAt {
		return
	}
	if b.answerCounts[start]++; position != trace.Unknown {
		b.knownCounts[start]++
	}
}

func (b *restartedBlock) findCurrentTime(runEnd time.Duration) time.Duration {
	requiredShare := currentShare
	if count := b.answerCounts[referenceKey]; count >= minCurrentAnswers {
		requiredShare *= float64(b.knownCounts[referenceKey]) / float64(count)
	}
	for start := time.Duration(0); b.restartAt+start < runEnd; start += currentInterval {
		count := b.answerCounts[start]
		if count >= minCurrentAnswers && float64(b.knownCounts[start]) >= requiredShare*float64(count) {
			return start + currentInterval
		}
	}
	return runEnd - b.restartAt
}
