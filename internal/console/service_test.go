package console_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/sim/generate"
)

func startSmallUtility(t *testing.T) *utility {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 2, SwitchCount: 16, Seed: 1})
	check(t, err)
	return startUtility(t, network)
}

func readResponse(t *testing.T, do func(*http.Request) (*http.Response, error), url, body string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := do(request)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

func TestService(t *testing.T) {
	u := startSmallUtility(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.Timeout)
	defer cancel()
	overview, err := u.client.GetOverview(ctx, &fenmarkv1.GetOverviewRequest{})
	check(t, err)
	followerIndex := (int(overview.Cluster.Leader) + 1) % u.client.ReplicaCount()
	follower := u.client.Replica(followerIndex)

	t.Run("every method needs a token", func(t *testing.T) {
		methods := fenmarkv1.File_fenmark_v1_console_proto.Services().Get(0).Methods()
		for i := range methods.Len() {
			expectMatch(t, readResponse(t, http.DefaultClient.Do, u.url+"/fenmark.v1.ConsoleService/"+string(methods.Get(i).Name()), "{}"), "^401")
		}
		expectMatch(t, readResponse(t, http.DefaultClient.Do, u.url+"/leader/fenmark.v1.SupervisorService/SetClosingStopped", `{"stopped": true}`), "^401")
	})

	t.Run("a follower forwards a write, and streams its event", func(t *testing.T) {
		stream, err := follower.WatchEvents(ctx, &fenmarkv1.WatchEventsRequest{AfterVersion: &overview.Version})
		check(t, err)
		defer stream.Close()
		const path, body = "/fenmark.v1.SupervisorService/PlaceTag", `{"bus": "f1-b1", "options": {"reason": "forwarded"}}`
		expectMatch(t, readResponse(t, follower.Do, follower.URL()+path, body), "^503.*not the leader")
		expectMatch(t, readResponse(t, follower.Do, follower.URL()+"/leader"+path, body), "^200")
		for stream.Receive() {
			if slices.ContainsFunc(stream.Msg().Events, func(event *fenmarkv1.Event) bool {
				return event.Caller == "admin" && event.Reason == "forwarded" && event.Feeder == "f1"
			}) {
				return
			}
		}
		t.Errorf("the stream ended with %v, expected the write of admin on f1", stream.Err())
	})

	t.Run("bad requests are refused", func(t *testing.T) {
		expectCode := func(expected connect.Code) func(any, error) {
			return func(_ any, err error) {
				t.Helper()
				if connect.CodeOf(err) != expected {
					t.Errorf("the error is %v, expected the code %v", err, expected)
				}
			}
		}
		expectCode(connect.CodeNotFound)(follower.GetFeeder(ctx, &fenmarkv1.GetFeederRequest{Feeder: "nowhere"}))
		expectCode(connect.CodeNotFound)(follower.GetFeeder(ctx, &fenmarkv1.GetFeederRequest{Incident: 999}))
		expectCode(connect.CodeInvalidArgument)(follower.GetFeeder(ctx, &fenmarkv1.GetFeederRequest{}))
		expectCode(connect.CodeNotFound)(follower.GetSubstation(ctx, &fenmarkv1.GetSubstationRequest{Substation: "nowhere"}))
		expectCode(connect.CodeInvalidArgument)(follower.ListEvents(ctx, &fenmarkv1.ListEventsRequest{Limit: -1}))
		expectCode(connect.CodeInvalidArgument)(follower.ListEvents(ctx, &fenmarkv1.ListEventsRequest{Incident: 1, WritesOnly: true}))
		expectCode(connect.CodeInvalidArgument)(follower.GetReport(ctx, &fenmarkv1.GetReportRequest{FromUnixMs: 2000, ToUnixMs: 1000}))
	})

	t.Run("pages hold every event once", func(t *testing.T) {
		u.injectEvent(`{"at_s": 0, "type": "fault", "bus": "f2-b1"}`)
		var whole *fenmarkv1.ListEventsResponse
		clustertest.WaitUntil(t, "the fault is in the history", func() bool {
			whole, err = follower.ListEvents(ctx, &fenmarkv1.ListEventsRequest{})
			return strings.Contains(whole.String(), "locate")
		})
		eventCount, pageCount := 0, 0
		for before := whole.Events[0].Version + 1; before != 0; pageCount++ {
			page, err := follower.ListEvents(ctx, &fenmarkv1.ListEventsRequest{Limit: 1, BeforeVersion: before})
			check(t, err)
			eventCount, before = eventCount+len(page.Events), page.NextBeforeVersion
		}
		if eventCount != len(whole.Events) || pageCount < 2 {
			t.Errorf("%d pages hold %d events, expected several with %d", pageCount, eventCount, len(whole.Events))
		}
	})
}

func TestReplacedReplicaCopiesTheHistoryThatTheLogHasLost(t *testing.T) {
	u := startSmallUtility(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.Timeout)
	defer cancel()
	u.runCommand("closing", "stop", "--reason", "before the compaction")
	getStatus := func(service fenmarkv1connect.SupervisorServiceClient) *fenmarkv1.GetStatusResponse {
		status, _ := service.GetStatus(ctx, &fenmarkv1.GetStatusRequest{}) // nil while the replica is down
		return status
	}
	// Long forecasts are the largest entries, so a few of them make the log compact.
	forecast := &fenmarkv1.SetForecastRequest{}
	for i := range 10_000 {
		forecast.Profile = append(forecast.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: float64(i) / 3, Scale: 1.0 / 3})
	}
	index := (int(getStatus(u.client).GetLeader()) + 1) % u.client.ReplicaCount()
	replaced := u.client.Replica(index)
	for getStatus(replaced).GetCounters()["stored_log_compacted"] == 0 {
		_, err := u.client.SetForecast(ctx, forecast)
		check(t, err)
	}
	check(t, os.RemoveAll(filepath.Join(filepath.Dir(filepath.Dir(u.profile)), fmt.Sprint("replica-", index), "history")))
	u.injectEvent(fmt.Sprintf(`{"at_s": 0, "type": "replica_kill", "replicas": [%d], "for_s": 0.5}`, index))
	clustertest.WaitUntil(t, "the replica has the whole audit log again", func() bool {
		isFilled := getStatus(replaced).GetCounters()["history_events_filled"] > 0
		page, _ := replaced.ListEvents(ctx, &fenmarkv1.ListEventsRequest{WritesOnly: true, Limit: 1000})
		return isFilled && len(page.GetGaps()) == 0 && strings.Contains(page.String(), "before the compaction")
	})
}
