package launch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/input"
)

// lastingDurationS, a year, is the duration of a utility that runs until it is interrupted.
const lastingDurationS = 365 * 24 * 3600

// Session is a running utility. It is safe for concurrent use.
type Session struct {
	Cluster *cluster.Directory

	host *host
}

// InjectEvent validates event, and starts it event.AtS from now.
func (s *Session) InjectEvent(event scenario.Event) error {
	single := scenario.Default()
	single.Replicas, single.Events = s.host.Scenario.Replicas, []scenario.Event{event}
	if err := single.Validate(s.host.Model); err != nil {
		return err
	}
	added := &single.Events[0]
	preparedTypes := []string{scenario.ReplicaPartition, scenario.ReplicaDelay, scenario.ReplicaDiskFull, scenario.ReplicaDiskSlow}
	if slices.Contains(preparedTypes, added.Type) || added.Disk == scenario.DiskOld || added.After != nil {
		return input.Errorf("event", "%s, an old disk and after need a scenario file", strings.Join(preparedTypes, ", "))
	}
	if s.host.attachedAddress.IsValid() && len(added.Replicas) > 0 {
		return input.Errorf("event", "%s acts on replicas, and an attached field runs none: stop or cut off the replica itself", added.Type)
	}
	if err := (&Workload{Scenario: single}).checkEvents(); err != nil {
		return err
	}
	s.host.postInput(func(p *player) {
		added.AtS += p.getTime().Seconds()
		p.driver.AddEvent(added)
		p.injectedEvents = append(p.injectedEvents, *added)
	})
	return nil
}

// GetTime returns the time since time 0, on the clock of the trace.
func (s *Session) GetTime() time.Duration { return s.host.getTime() }

// GetLeader returns the replica that was last seen to lead.
func (s *Session) GetLeader() int { return s.host.statuses.getLeader() }

// Serve runs a utility until ctx ends. All of its state is in the output
// directory, and a later Serve on that directory resumes it.
func Serve(ctx context.Context, workload Workload, environment Environment) error {
	h := &host{Workload: workload, Environment: environment, stateDirectory: filepath.Join(environment.OutputDirectory, clusterDirectory)}
	return h.runLasting(func() error {
		if saved, err := os.ReadFile((&cluster.Directory{Path: h.stateDirectory}).NetworkPath()); err == nil && !bytes.Equal(saved, workload.Model.Network().Marshal()) {
			return input.Errorf(h.OutputDirectory, "it holds a utility with another network; give that network, or a new directory")
		}
		return h.runAlone(ctx)
	})
}

// runLasting makes h a lasting host, and calls run with the output directory locked. An interrupt is its normal end.
func (h *host) runLasting(run func() error) error {
	if err := os.MkdirAll(h.OutputDirectory, 0o755); err != nil {
		return err
	}
	lock, err := os.Open(h.OutputDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("%s is in use by another running utility: %w", h.OutputDirectory, err)
	}
	h.lasting, h.Scenario.DurationS, h.Scenario.QueriesPerS = true, lastingDurationS, 0
	if err := run(); !errors.Is(err, errInterrupted) {
		return err
	}
	return nil
}
