package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/posix"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/device"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	snapshotFile   = "plant.json"
	snapshotFormat = "fenmark-plant/1"
	snapshotPeriod = 100 * time.Millisecond
	// readingJump exceeds the readings that a switch can make after the last save.
	readingJump = 4096
)

// snapshot is the part of the plant that outlives a persistent fleet.
type snapshot struct {
	Format string `json:"format"`
	// HighestReading is at least every switch's reading number.
	HighestReading uint64 `json:"highest_reading"`
	// Switches holds, by id, those that have moved, lost voltage or seen a fault.
	Switches map[string]switchio.Reading `json:"switches"`
	// Faults is a set of bus ids.
	Faults map[string]bool `json:"faults"`
}

func (s *snapshot) getPositions(model *grid.Model) func(grid.SwitchIndex) bool {
	return func(index grid.SwitchIndex) bool {
		if reading, ok := s.Switches[model.Switches[index].ID]; ok {
			return reading.Closed
		}
		return !model.Switches[index].NormallyOpen
	}
}

func (s *snapshot) listFaults(model *grid.Model, translator *plant.Translator) map[grid.FeederIndex][]plant.Operation {
	faults := map[grid.FeederIndex][]plant.Operation{}
	for _, bus := range slices.Sorted(maps.Keys(s.Faults)) {
		if _, ok := model.BusByID[bus]; !ok {
			continue
		}
		for _, operation := range translator.Translate(&scenario.Event{Type: scenario.Fault, Bus: bus}, true).Operations {
			faults[operation.Target.Feeder] = append(faults[operation.Target.Feeder], operation)
		}
	}
	return faults
}

// restoreReading adds the saved latches to a reading whose position and voltages are already set.
func (s *snapshot) restoreReading(id string, reading *switchio.Reading) {
	saved := s.Switches[id]
	reading.Number += s.HighestReading
	reading.Cabinet = max(1, rand.Uint32()) // The events are not saved, and the clock may have restarted.
	reading.Cause, reading.MoveNumber, reading.SagCount = saved.Cause, saved.MoveNumber, saved.SagCount
	reading.Passage, reading.PassageNumber = saved.Passage, saved.PassageNumber
	if !saved.Moving {
		reading.RequestID, reading.Outcome = saved.RequestID, saved.Outcome
	}
	now := posix.ReadClock() // The monotonic clock restarts with the host.
	reading.MoveTime = min(saved.MoveTime, now)
	reading.PassageTime = now - time.Hour // Its age is unknown, so it must not count as recent.
	reading.SagNumber, reading.SagTime = saved.SagNumber, reading.PassageTime
	reading.FailedTestEpoch, reading.FailedTestTime = saved.FailedTestEpoch, min(saved.FailedTestTime, now)
	for side, terminal := range saved.Terminals {
		reading.Terminals[side].OutageDuration = terminal.OutageDuration
		reading.Terminals[side].LossNumber, reading.Terminals[side].LossTime = terminal.LossNumber, min(terminal.LossTime, now)
		// A passage or a sag before a loss of voltage keeps its distance from that loss.
		shift := reading.Terminals[side].LossTime - terminal.LossTime
		if saved.PassageNumber != 0 && saved.PassageNumber <= terminal.LossNumber {
			reading.PassageTime = saved.PassageTime + shift
		}
		if saved.SagNumber != 0 && saved.SagNumber <= terminal.LossNumber {
			reading.SagTime = saved.SagTime + shift
		}
	}
}

// snapshotWriter saves the plant's state shortly after each change.
type snapshotWriter struct {
	path      string
	model     *grid.Model
	onFailure func(error)

	mutex   sync.Mutex
	current snapshot
	pending *time.Timer // nil while the file is current
}

// resumeSnapshot loads the saved plant, if there is one, and starts saving.
func (f *Fleet) resumeSnapshot() error {
	path := filepath.Join(f.directory, snapshotFile)
	f.saved = snapshot{Format: snapshotFormat, Switches: map[string]switchio.Reading{}, Faults: map[string]bool{}}
	if content, err := os.ReadFile(path); err == nil {
		if err := json.Unmarshal(content, &f.saved); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		f.saved.HighestReading += readingJump
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if f.saved.Format != snapshotFormat || f.saved.Switches == nil || f.saved.Faults == nil {
		return fmt.Errorf("%s: format is %.80q, expected %q with switches and faults", path, f.saved.Format, snapshotFormat)
	}
	current := f.saved
	current.Switches, current.Faults = maps.Clone(current.Switches), maps.Clone(current.Faults)
	f.snapshot = &snapshotWriter{path: path, model: f.config.Model, onFailure: f.reportFailure, current: current}
	return f.snapshot.flush()
}

func (w *snapshotWriter) applyReport(report *device.Report) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, update := range report.Readings {
		r := update.Reading
		w.current.HighestReading = max(w.current.HighestReading, r.Number)
		if r.MoveNumber+r.PassageNumber+r.Terminals[grid.From].LossNumber+r.Terminals[grid.To].LossNumber > 0 {
			w.current.Switches[w.model.Switches[update.Switch].ID] = r
		}
	}
	for _, record := range report.Records {
		switch record.Type {
		case trace.TypeFault:
			w.current.Faults[record.Bus] = true
		case trace.TypeFaultCleared:
			delete(w.current.Faults, record.Bus)
		}
	}
	if w.pending == nil && len(report.Readings)+len(report.Records) > 0 {
		w.pending = time.AfterFunc(snapshotPeriod, func() {
			if err := w.flush(); err != nil {
				w.onFailure(err)
			}
		})
	}
}

// flush replaces the file atomically.
func (w *snapshotWriter) flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pending != nil {
		w.pending.Stop()
		w.pending = nil
	}
	file, err := os.Create(w.path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(w.current), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), w.path)
}
