package console

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

const (
	// demandLifetime is how long after a request the leader's answers for its feeders are kept current.
	demandLifetime = 3 * time.Second
	// answerWaitTimeout bounds a request's wait for the answers that its alarms lack. With the survey that follows, it
	// stays below the 2 s after which a client tries another replica.
	answerWaitTimeout = time.Second
)

// answerDemand holds the feeders whose alarms somebody reads. The leader cannot explain every outage of a storm each
// few seconds, so only those have current answers.
type answerDemand struct {
	mutex sync.Mutex
	// leading holds those of the last overview, in its order.
	leading     []grid.FeederIndex
	requestedAt map[grid.FeederIndex]time.Time
}

func (d *answerDemand) setLeading(feeders []grid.FeederIndex) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.leading = feeders
}

func (d *answerDemand) addRequest(now time.Time, feeders ...grid.FeederIndex) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.requestedAt == nil {
		d.requestedAt = map[grid.FeederIndex]time.Time{}
	}
	for _, feeder := range feeders {
		d.requestedAt[feeder] = now
	}
}

// listFeeders may repeat one, and after a change of the model, may return any index.
func (d *answerDemand) listFeeders(now time.Time) []grid.FeederIndex {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.requestedAt, func(_ grid.FeederIndex, at time.Time) bool { return now.Sub(at) > demandLifetime })
	return slices.Concat(d.leading, slices.Sorted(maps.Keys(d.requestedAt)))
}

// listQueriedFeeders returns the feeder of each of entries that needs the leader's answers, and counts those that lack
// a current one.
func (s *survey) listQueriedFeeders(entries []alarmEntry) (feeders []grid.FeederIndex, lackingCount int) {
	for _, entry := range entries {
		if dueAt, isQueried := s.answersDueAt[entry.feeder]; isQueried {
			if feeders = append(feeders, entry.feeder); s.takenAt.Sub(dueAt) >= maxAnswerAge {
				lackingCount++
			}
		}
	}
	return feeders, lackingCount
}

// getExplainedSurvey is getNextSurvey, and asks the leader first if the alarms that selectAlarms returns lack answers.
func (s *Service) getExplainedSurvey(ctx context.Context, selectAlarms func(*survey) []alarmEntry) (*survey, error) {
	waiting, cancel := context.WithTimeout(ctx, answerWaitTimeout)
	defer cancel()
	for previousCount := math.MaxInt; ; {
		current, err := s.getNextSurvey(ctx)
		if err != nil {
			return nil, err
		}
		feeders, lackingCount := current.listQueriedFeeders(selectAlarms(current))
		s.demand.addRequest(time.Now(), feeders...)
		if lackingCount == 0 || lackingCount >= previousCount || !s.answers.renewValue(waiting, s.queryLeader) {
			return current, nil
		}
		previousCount = lackingCount
	}
}
