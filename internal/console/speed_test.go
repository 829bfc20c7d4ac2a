package console_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
)

var measuredFeederCount = flag.Int("feeders", 0, "measure the console's speed on a utility with this many feeders")

const (
	// Neighbouring faults can share an incident, so faultCount exceeds the 100 incidents needed.
	faultCount   = 108
	consoleCount = 50
	sampleCount  = 20
)

// TestMeasureSpeed prints the times of the console's views. It asserts no speed.
func TestMeasureSpeed(t *testing.T) {
	if *measuredFeederCount == 0 {
		t.Skip("needs -feeders")
	}
	b := startBrowser(t)
	network, err := generate.Network(generate.NetworkOptions{FeederCount: *measuredFeederCount, SwitchCount: 8 * *measuredFeederCount, Seed: rand.Uint64N(1_000_000)})
	check(t, err)
	model, err := network.Build()
	check(t, err)
	u := startUtility(t, network)
	order := rand.Perm(len(model.Feeders))
	injectFault := func(feeder *grid.Feeder) string {
		bus := model.SegmentID(feeder.Segments[len(feeder.Segments)/2])
		u.injectEvent(fmt.Sprintf(`{"at_s": 0, "type": "fault", "bus": %q}`, bus))
		return bus
	}
	var faulted []string
	for _, index := range order[:faultCount] {
		injectFault(&model.Feeders[index])
		faulted = append(faulted, model.Feeders[index].ID)
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(12 * time.Second)
	overview, err := u.client.GetOverview(t.Context(), &fenmarkv1.GetOverviewRequest{})
	check(t, err)
	t.Logf("%d open incidents; the leader's event loop is %.1f%% busy with no console", overview.IncidentCount, u.measureLoopLoad())

	// Each of the other consoles shows a different incident, and reloads it at the browser's highest rate.
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	var answerCount atomic.Int64
	leader := u.client.Replica(int(overview.Cluster.Leader))
	for _, feeder := range faulted[:consoleCount] {
		group.Go(func() {
			for stream, err := leader.WatchOverview(ctx, &fenmarkv1.GetOverviewRequest{}); err == nil && stream.Receive(); {
			}
		})
		group.Go(func() {
			for time.Sleep(rand.N(300 * time.Millisecond)); ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
				if _, err := leader.GetFeeder(ctx, &fenmarkv1.GetFeederRequest{Feeder: feeder}); err == nil {
					answerCount.Add(1)
				}
				_, _ = leader.ListEvents(ctx, &fenmarkv1.ListEventsRequest{Feeder: feeder, Limit: 60})
			}
		})
	}
	load := u.measureLoopLoad()
	t.Logf("it is %.1f%% busy with %d consoles, which got %d feeder details in %v", load, consoleCount, answerCount.Load(), loadPeriod)

	samples := map[string][]time.Duration{}
	for range sampleCount {
		b.openPage("about:blank")
		start := time.Now()
		b.openPage(u.url + "/#token=" + u.token)
		b.waitForPaint(".alarm")
		b.waitForPaint(".tile.medium, .tile.high")
		samples["first load to overview"] = append(samples["first load to overview"], time.Since(start))
	}
	b.saveScreenshot("overview-large")
	for _, index := range order[faultCount : faultCount+sampleCount] {
		feeder := &model.Feeders[index]
		start := time.Now()
		evaluateScript[string](b, `location.hash = "view=feeder&feeder=%s"`, feeder.ID)
		b.waitForPaint(fmt.Sprintf("[data-switch=%q]", model.Switches[feeder.Breaker].ID))
		samples["open a feeder"] = append(samples["open a feeder"], time.Since(start))
		time.Sleep(rand.N(time.Second))
		start = time.Now()
		bus := injectFault(feeder)
		b.waitForPaint(fmt.Sprintf(`[data-segment=%q]:is([data-state="dead"], [data-state="faulted"])`, bus))
		b.waitForPaint(fmt.Sprintf(`.alarm a[href*="feeder=%s&"]`, feeder.ID))
		samples["fault to diagram and alarm"] = append(samples["fault to diagram and alarm"], time.Since(start))
		if len(feeder.Segments) > 10 {
			time.Sleep(2 * time.Second)
			b.saveScreenshot("feeder-large")
		}
	}
	for name, durations := range samples {
		slices.Sort(durations)
		t.Logf("%s: median %d ms, max %d ms", name, durations[sampleCount/2].Milliseconds(), durations[sampleCount-1].Milliseconds())
	}
}

// waitForPaint also waits for the frame that shows the element.
func (b *browser) waitForPaint(selector string) {
	b.Helper()
	b.waitForElement(selector, "")
	evaluateScript[bool](b, "new Promise((resolve) => requestAnimationFrame(() => setTimeout(() => resolve(true))))")
}

const loadPeriod = 10 * time.Second

// measureLoopLoad returns the share of time, in percent, that the leader's event loop works.
func (u *utility) measureLoopLoad() float64 {
	ctx, cancel := context.WithTimeout(u.Context(), clustertest.Timeout)
	defer cancel()
	status, err := u.client.GetStatus(ctx, &fenmarkv1.GetStatusRequest{})
	check(u, err)
	leader := u.client.Replica(int(status.Leader))
	readBusySeconds := func() float64 {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, leader.URL()+"/metrics", nil)
		check(u, err)
		response, err := leader.Do(request)
		check(u, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		check(u, err)
		seconds, err := strconv.ParseFloat(string(regexp.MustCompile(`turn_seconds_sum (\S+)`).FindSubmatch(text)[1]), 64)
		check(u, err)
		return seconds
	}
	before := readBusySeconds()
	time.Sleep(loadPeriod)
	return 100 * (readBusySeconds() - before) / loadPeriod.Seconds()
}
