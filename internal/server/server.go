// Package server runs one supervisor replica on real sockets, disks and clocks.
//
// One goroutine, the event loop, owns the replica.Replica. Other goroutines
// reach it only through bounded queues, and it waits for none of them, nor for the disk.
// The exception is the loop of the short queries, which reads the committed state under a lock.
package server

import (
	"context"
	"errors"
	"expvar"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/server/fieldnet"
	"fenmark.example/fenmark/internal/server/httplimit"
	"fenmark.example/fenmark/internal/server/peernet"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/util/workers"
)

// Server is one replica's runtime.
type Server struct {
	directory *cluster.Replica
	logger    *slog.Logger
	start     time.Time
	counters  expvar.Map
	metrics   *metrics
	// clockOffset is the time, in nanoseconds, for which the monotonic clock has stood still.
	clockOffset atomic.Int64

	store  replication.Store
	saver  saver
	core   *replica.Replica
	peers  *peernet.Transport
	field  *fieldnet.Socket
	stalls stallWatch
	// urgentRelays and routineRelays belong to the event loop.
	urgentRelays, routineRelays relayQueue
	inputDelay                  inputDelay
	loopTimes                   loopTimes
	// routedVersion is the model and the gateways that field was last given.
	routedVersion modelchange.Version
	// agreement is what the core was last told about its manifest.
	agreement cluster.Agreement

	recorder *history.Recorder
	// fileSystem holds the history.
	fileSystem vfs.FS

	apiListener net.Listener
	mux         *http.ServeMux
	limiter     *httplimit.Limiter
	admission   *admission
	// writes and reads hold the work that API calls queue for the event loop.
	writes, reads chan task
	pending       pendingRequests
	queries       queryLoop
	upload        takeoverUpload
	// startManifest is the one from which the core has its group and its first keys.
	startManifest *cluster.Manifest
}

// New loads the replica from store and binds its three addresses. The caller
// must call Run, and close store afterwards.
func New(directory *cluster.Replica, store replication.Store, fileSystem vfs.FS, logger *slog.Logger) (*Server, error) {
	s := &Server{
		directory: directory, fileSystem: fileSystem, logger: logger, store: store, start: time.Now(), mux: http.NewServeMux(),
		saver:  saver{updates: make(chan replication.Update, 1), results: make(chan error, 1)},
		writes: make(chan task, taskCapacity), reads: make(chan task, taskCapacity), admission: newAdmission(),
	}
	s.startManifest, s.metrics = directory.Manifest(), newMetrics(s)
	s.createRecorder()
	s.createLimiter()
	err := directory.CompleteTakeover(store, s.recordKeptLog)
	if err != nil {
		return nil, err
	}
	s.core, err = replica.New(replica.Config{
		Index:        directory.Config.Index,
		Count:        len(directory.Manifest().Replicas),
		RemovedMask:  directory.Manifest().GetRemovedMask(),
		FounderMask:  replication.BuildMask(directory.Manifest().Founders...),
		ResumedIndex: directory.Manifest().Takeover.GetIndex(), ResumedSkips: directory.Manifest().Takeover.GetSkips(),
		VoteOnlyMask: directory.Manifest().GetVoteOnlyMask(),
		Model:        directory.Model,
		Keys:         directory.Manifest().FieldKeys,
		Store:        s.store,
		StartSave:    s.startSave,
		AdvanceClock: func(lag time.Duration) { s.clockOffset.Add(int64(lag)) },
		Seed:         rand.Uint64(),
		Settings:     convertSettings(directory.Config.Settings),
		Logger:       logger,
		Workers:      workers.Pool(runtime.GOMAXPROCS(0)),
		Observer:     s.recorder,

		SnapshotEntries: int(directory.Config.SnapshotEntries),
	}, s.readClock())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory.DataDirectory(), err)
	}
	if err := s.bindAddresses(); err != nil {
		return nil, err
	}
	s.queries, s.peers.Intercept = newQueryLoop(s.core), s.takeViewCheck
	s.mountSupervisorService()
	s.mountAdminService()
	s.mountModelService()
	s.mountMonitoring()
	s.mountConsole()
	return s, nil
}

func (s *Server) bindAddresses() (err error) {
	if s.apiListener, err = net.Listen("tcp", s.directory.GetListenEndpoints().API); err != nil {
		return err
	}
	if s.peers, err = peernet.Listen(s.directory, &s.counters, s.logger); err != nil {
		return errors.Join(err, s.apiListener.Close())
	}
	if s.field, err = fieldnet.Listen(s.directory, &s.counters); err != nil {
		s.peers.Close()
		return errors.Join(err, s.apiListener.Close())
	}
	return nil
}

// Run serves until ctx ends, or until an error after which the process must restart.
// After ErrTakeover, it is enough to load the directory again and create a new Server.
func (s *Server) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { s.saveUpdates(ctx) })
	group.Go(func() { s.peers.Run(ctx) })
	group.Go(func() { s.field.Run(ctx) })
	group.Go(func() { s.sendBusyNotices(ctx) })
	group.Go(func() { s.runQueryLoop(ctx) })
	group.Go(func() { s.runHistory(ctx) })
	group.Go(func() { s.logAlarms(ctx) })
	var apiErr error
	group.Go(func() {
		apiErr = s.serveAPI(ctx)
		cancel()
	})
	listen := s.directory.GetListenEndpoints()
	s.logger.Info("replica started", "api", listen.API, "peer", listen.Peer, "field", listen.Field)
	err := s.runLoop(ctx, s.startManifest)
	cancel()
	group.Wait()
	return errors.Join(err, apiErr)
}

// readClock returns the replica's monotonic time.
func (s *Server) readClock() time.Duration {
	return time.Since(s.start) + time.Duration(s.clockOffset.Load())
}

func convertSettings(from cluster.Settings) supervisor.Settings {
	convertSeconds := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	settings := supervisor.DefaultSettings()
	settings.CloseTime, settings.TripTime = convertSeconds(from.CloseMS/1000), convertSeconds(from.TripMS/1000)
	settings.SenseTime = convertSeconds(from.SenseMS / 1000)
	settings.PeakScale = from.PeakScale
	settings.CollectorKbitS = from.CollectorKbitS
	settings.CommandLifetimes = supervisor.NewCommandLifetimes(from.CommandLifetimeS, from.SubstationCommandLifetimeS)
	if from.SourceLossDelayS != nil {
		settings.SourceLossDelay = convertSeconds(*from.SourceLossDelayS)
	}
	settings.ColdLoad.Factor = from.ColdLoad.Factor
	settings.ColdLoad.Ramp = convertSeconds(from.ColdLoad.RampS)
	settings.ColdLoad.Hold = convertSeconds(from.ColdLoad.HoldS)
	return settings
}
