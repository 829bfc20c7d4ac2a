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
)

// snapshot is the part of the plant that outlives a persistent fleet.
type snapshot struct {
	Format string `json:"format"`
	// Switches holds, by id, those that have moved.
	Switches map[string]savedSwitch `json:"switches"`
	// Faults is a set of bus ids.
	Faults map[string]bool `json:"faults"`
}

// savedSwitch is a switch's position, and the cause of its last move.
type savedSwitch struct {
	Closed bool
	Cause  switchio.Cause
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

// restoreReading completes a reading whose position and voltages are already set. The events are
// not saved, and the clock may have restarted, so the switch resumes as a new cabinet.
func (s *snapshot) restoreReading(id string, reading *switchio.Reading) {
	reading.Cabinet, reading.Event.Cause = max(1, rand.Uint32()), s.Switches[id].Cause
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
	f.saved = snapshot{Format: snapshotFormat, Switches: map[string]savedSwitch{}, Faults: map[string]bool{}}
	if content, err := os.ReadFile(path); err == nil {
		if err := json.Unmarshal(content, &f.saved); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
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
		if r := &update.Reading; r.Event.Cause != switchio.CauseNone && !r.IsReplay {
			w.current.Switches[w.model.Switches[update.Switch].ID] = savedSwitch{r.Event.Closed, r.Event.Cause}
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
