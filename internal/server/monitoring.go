package server

import (
	"context"
	"expvar"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/singleflight"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

// statusTimeout is how long a health check or a scrape waits for the event loop.
const statusTimeout = 2 * time.Second

func (s *Server) mountMonitoring() {
	s.mountHandler("GET /healthz", fenmarkv1.Role_ROLE_UNSPECIFIED, s.buildHealthCheck(false))
	s.mountHandler("GET /readyz", fenmarkv1.Role_ROLE_UNSPECIFIED, s.buildHealthCheck(true))
	s.mountHandler("GET /metrics", fenmarkv1.Role_ROLE_VIEWER, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	s.mountHandler("GET /debug/pprof/", fenmarkv1.Role_ROLE_ADMINISTRATOR, http.HandlerFunc(pprof.Index))
	s.mountHandler("GET /debug/pprof/profile", fenmarkv1.Role_ROLE_ADMINISTRATOR, http.HandlerFunc(pprof.Profile))
}

func (s *Server) getStatus(ctx context.Context) (*fenmarkv1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := s.Call(ctx, replica.Caller{Name: "monitoring", Role: fenmarkv1.Role_ROLE_VIEWER}, &fenmarkv1.GetStatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("the event loop does not answer: %w", err)
	}
	return response.(*fenmarkv1.GetStatusResponse), nil
}

func (s *Server) buildHealthCheck(needsServing bool) http.HandlerFunc {
	// Concurrent checks share one read, so callers with no token cannot fill the queue of reads.
	var reads singleflight.Group
	return func(writer http.ResponseWriter, request *http.Request) {
		status, err, _ := reads.Do("", func() (any, error) { return s.getStatus(context.WithoutCancel(request.Context())) })
		switch {
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		case needsServing:
			code, text := judgeReadiness(status.(*fenmarkv1.GetStatusResponse))
			http.Error(writer, text, code)
		default:
			fmt.Fprintln(writer, "ok")
		}
	}
}

// judgeReadiness keeps a replica ready whose problem all may share, so that a load balancer still reaches the console.
func judgeReadiness(status *fenmarkv1.GetStatusResponse) (code int, text string) {
	own := status.Replicas[status.Replica]
	switch problems := strings.Join(own.Problems, "; "); {
	case own.VotesOnly:
		return http.StatusServiceUnavailable, strings.TrimSuffix("the replica only votes; "+problems, "; ")
	case !status.Serving:
		return http.StatusServiceUnavailable, strings.TrimSuffix("the replica cannot prove that its view is fresh; "+problems, "; ")
	case own.FieldImpaired && !replica.IsFieldUnreachable(status.Replicas):
		return http.StatusServiceUnavailable, problems
	case problems != "":
		return http.StatusOK, "degraded: " + problems
	}
	return http.StatusOK, "ok"
}

// addRuntimeCounters adds the transports' counters to the core's.
func (s *Server) addRuntimeCounters(status *fenmarkv1.GetStatusResponse) {
	if status.Counters == nil {
		status.Counters = map[string]uint64{}
	}
	s.counters.Do(func(counter expvar.KeyValue) {
		status.Counters[counter.Key] += uint64(counter.Value.(*expvar.Int).Value())
	})
}

// addManifestStatus shows that the replica refuses every token, if it does.
func (s *Server) addManifestStatus(status *fenmarkv1.GetStatusResponse) {
	if err := s.directory.CheckManifestInForce(); err != nil {
		own := status.Replicas[status.Replica]
		status.Serving, own.Problems = false, append(own.Problems, "tokens refused: "+err.Error())
	}
}

// metrics is a prometheus.Collector of the replica's status.
type metrics struct {
	server         *Server
	registry       *prometheus.Registry
	turnSeconds    prometheus.Histogram
	requestSeconds *prometheus.HistogramVec
}

func newMetrics(s *Server) *metrics {
	buckets := prometheus.ExponentialBuckets(0.0001, 4, 9)
	m := &metrics{
		server:   s,
		registry: prometheus.NewRegistry(),
		turnSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "fenmark_loop_turn_seconds", Help: "Time to handle one batch of inputs.", Buckets: buckets,
		}),
		requestSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fenmark_request_seconds", Help: "Time to answer an API request.", Buckets: buckets,
		}, []string{"method", "outcome"}),
	}
	m.registry.MustRegister(m, m.turnSeconds, m.requestSeconds,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// Describe sends nothing, which makes the collector unchecked.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(output chan<- prometheus.Metric) {
	s := m.server
	status, err := s.getStatus(context.Background())
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	own := status.Replicas[status.Replica]
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"leader", "1 if this replica leads.", convertBool(status.Leader == status.Replica)},
		{"serving", "1 if this replica has proved its view and answers queries.", convertBool(status.Serving)},
		{"recovering", "1 if this replica has not rejoined since its start.", convertBool(status.Recovering)},
		{"field_impaired", "1 if the controllers do not answer this replica, or answer another far more often.", convertBool(own.FieldImpaired)},
		{"disk_full", "1 if this replica's disk is full.", convertBool(own.DiskFull)},
		{"log_write_seconds", "The duration of the last or running write of the log.", float64(own.SyncMs) / 1000},
		{"commit_seconds", "At the leader, the longest recent time from a proposal to its commit.", float64(status.CommitMs) / 1000},
		{"closing_stopped", "1 if automatic closing is stopped.", convertBool(status.ClosingStopped)},
		{"term", "The Raft term.", float64(status.Term)},
		{"version", "The index of the last applied log entry.", float64(status.Version)},
		{"replicas", "Replicas in the cluster.", float64(status.ReplicaCount)},
		{"replicas_reachable", "Replicas heard in the last second, this one included.", float64(len(status.ReachableReplicas))},
		{"critical_sites", "Sites whose loss would end the majority.", float64(len(status.CriticalSites))},
		{"votes_only", "1 if this replica only votes.", convertBool(own.VotesOnly)},
		{"controllers", "Controllers in the network.", float64(status.ControllerCount)},
		{"controllers_heard", "Controllers that are in contact.", float64(status.ControllersHeard)},
		{"controllers_granted", "Controllers that hold their current grant.", float64(status.ControllersGranted)},
		{"gateways_silent", "Gateways that deliver nothing while the other of their pair does, or whose names do not resolve.", float64(len(s.field.ListSilentGateways()) + len(s.field.ListUnresolvedGateways()))},
		{"manifest_version", "The version of the installed manifest.", float64(s.directory.Manifest().Version)},
		{"certificate_expiry_timestamp_seconds", "When the TLS certificate expires.", float64(s.directory.Identity().Leaf.NotAfter.Unix())},
	} {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("fenmark_"+gauge.name, gauge.help, nil, nil), prometheus.GaugeValue, gauge.value)
	}
	queueLength := prometheus.NewDesc("fenmark_queue_length", "Inputs that wait for the event loop.", []string{"queue"}, nil)
	for name, length := range map[string]int{
		"peer": len(s.peers.Inbound), "urgent": len(s.field.Urgent), "routine": len(s.field.Routine), "writes": len(s.writes), "reads": len(s.reads),
	} {
		output <- prometheus.MustNewConstMetric(queueLength, prometheus.GaugeValue, float64(length), name)
	}
	events := prometheus.NewDesc("fenmark_events_total", "Events since the replica started.", []string{"event"}, nil)
	for name, count := range status.Counters {
		output <- prometheus.MustNewConstMetric(events, prometheus.CounterValue, float64(count), name)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
