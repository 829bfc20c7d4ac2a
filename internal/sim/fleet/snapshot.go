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
	"strings"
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
	bootIDPath     = "/proc/sys/kernel/random/boot_id"
)

// snapshot is the part of the plant that outlives a persistent fleet.
type snapshot struct {
	Format string `json:"format"`
	// Switches holds, by id, those that have moved or had a register set.
	Switches map[string]savedSwitch `json:"switches"`
	// Faults is a set of bus ids.
	Faults map[string]bool `json:"faults"`
	// Cabinets holds the switches' electronics, by id. Only Stop saves it, because an
	// earlier copy would reuse sequence numbers that the supervisor may have logged.
	Cabinets map[string]savedCabinet `json:"cabinets,omitempty"`
	// BootID identifies the boot of the machine, whose monotonic clock is the cabinets' clock.
	BootID string `json:"boot_id,omitempty"`
}

// savedCabinet is a switch's latest reading, and its retained events.
type savedCabinet struct {
	Reading switchio.Reading
	Events  []switchio.Event `json:",omitempty"`
}

// savedSwitch is a switch's position, the cause of its last move, and its retained registers.
type savedSwitch struct {
	Closed         bool
	Cause          switchio.Cause
	InhibitVersion uint64 `json:",omitzero"`
	RecloseBlocked bool   `json:",omitzero"`
}

func (s *snapshot) getPositions(model *grid.Model) func(grid.SwitchIndex) bool {
	return func(index grid.SwitchIndex) bool {
		if reading, ok := s.Switches[model.Switches[index].ID]; ok {
			return reading.Closed
		}
		return !model.Switches[index].NormallyOpen
	}
}

// restoreBlocks sets the reclosing blocks of feeders.
func (s *snapshot) restoreBlocks(feeders []plant.Feeder) {
	for _, feeder := range feeders {
		for index := range feeder.Layout.Switches {
			feeder.State.Switches[index].Reclosing.IsBlocked = s.Switches[feeder.Layout.Switches[index].ID].RecloseBlocked
		}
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

// restoreSwitch completes a setup whose position and voltages are already set. The switch
// resumes as a new cabinet if its events were not saved, it had yet to sense a change, or it was in a dead time.
// With its events, a lockout that leaves a shot unused would read as one by hand.
func (s *snapshot) restoreSwitch(id string, setup *plant.SwitchSetup) {
	reading := &setup.Reading
	saved, isSaved := s.Cabinets[id]
	wasInDeadTime := saved.Reading.Reclose == switchio.RecloseInSequence && !saved.Reading.Event.Closed
	if isSaved && !wasInDeadTime && saved.Reading.Event.Closed == reading.Event.Closed &&
		saved.Reading.Event.Live == reading.Event.Live {
		saved.Reading.Reclose = reading.Reclose // A sequence does not outlive the fleet.
		setup.Reading, setup.Events, setup.IsResumed = saved.Reading, saved.Events, true
		return
	}
	reading.Cabinet, reading.Event.Cause, reading.InhibitVersion = max(1, rand.Uint32()), s.Switches[id].Cause, s.Switches[id].InhibitVersion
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
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return err
	}
	current := f.saved
	current.Cabinets, current.BootID = map[string]savedCabinet{}, strings.TrimSpace(string(bootID))
	if f.saved.BootID != current.BootID {
		f.saved.Cabinets = nil
	}
	current.Switches, current.Faults = maps.Clone(current.Switches), maps.Clone(current.Faults)
	f.snapshot = &snapshotWriter{path: path, model: f.config.Model, onFailure: f.reportFailure, current: current}
	return f.snapshot.flush()
}

func (w *snapshotWriter) applyReport(report *device.Report) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, update := range report.Readings {
		r, id := &update.Reading, w.model.Switches[update.Switch].ID
		saved := w.current.Switches[id]
		hasNewRegister := r.InhibitVersion != saved.InhibitVersion || r.RecloseBlocked != saved.RecloseBlocked
		if !r.IsReplay && (r.Event.Cause != switchio.CauseNone || hasNewRegister) {
			w.current.Switches[id] = savedSwitch{r.Event.Closed, r.Event.Cause, r.InhibitVersion, r.RecloseBlocked}
		}
	}
	for _, setup := range report.Switches {
		w.current.Cabinets[w.model.Switches[setup.Index].ID] = savedCabinet{setup.Reading, setup.Events}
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
