package adapter

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// stateVersion is the first byte of a saved state. A gob of durableState follows, and then a CRC-32 of both.
const stateVersion = 1

var (
	errDamagedState  = errors.New("the saved state has a wrong checksum")
	errOutdatedState = errors.New("the saved state may not be the latest one")
)

// durableState outlives the process.
type durableState struct {
	ClockID string
	Reading switchio.Reading
	// Events ends with Reading.Event. It is empty before the first cabinet.
	Events []switchio.Event
	// HasGap means that the device has reported something that Events lacks.
	HasGap      bool
	Move, Block *operation
	// BusyUntil bounds any move that an earlier process started and left no record of.
	BusyUntil time.Duration
	// FlaggedUntil is the latest time at which a fault flag may have been set, stillFlagged or never.
	// It is 0 if that is unknown, as in a state that an earlier release saved.
	FlaggedUntil time.Duration
}

func (a *Adapter) encodeState() []byte {
	encoded := bytes.NewBuffer([]byte{stateVersion})
	if err := gob.NewEncoder(encoded).Encode(&a.durable); err != nil {
		panic(err) // Only an unsupported type fails.
	}
	return binary.LittleEndian.AppendUint32(encoded.Bytes(), crc32.ChecksumIEEE(encoded.Bytes()))
}

func decodeState(data []byte, state *durableState) error {
	size := len(data) - crc32.Size
	switch {
	case size < 1 || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]):
		return errDamagedState
	case data[0] != stateVersion:
		return fmt.Errorf("the saved state has format version %d, expected %d", data[0], stateVersion)
	}
	return gob.NewDecoder(bytes.NewReader(data[1:size])).Decode(state)
}

func (a *Adapter) restoreState(now time.Duration) error {
	if a.config.SavedState != nil {
		// An adapter with no state assumes the worst of an earlier one.
		if err := decodeState(a.config.SavedState, &a.durable); errors.Is(err, errDamagedState) {
			a.output.Warning = fmt.Errorf("starting with no state: %w", err)
		} else if err != nil {
			return err
		}
	}
	isSameBoot := a.durable.ClockID == a.config.ClockID
	if isSameBoot && a.config.MayBeOutdated {
		a.output.Warning = fmt.Errorf("starting with no state: %w", errOutdatedState)
	}
	if !isSameBoot || a.config.MayBeOutdated {
		a.durable = durableState{ClockID: a.config.ClockID}
		if a.canControl {
			a.durable.BusyUntil = now + GetSelectBound(a.points) + a.points.TravelTime
		}
	}
	a.durable.Reading.Limitations = a.points.GetLimitations()
	// The state shares a disk with the controller's, so both may be old.
	a.durable.Reading.InhibitVersion = switchio.UnknownInhibitVersion
	// With no lease, each event that the device still holds counts as late.
	a.durable.Reading.ValidUntil, a.evidence.isLost = 0, len(a.durable.Events) == 0 || a.durable.HasGap
	a.evidence.lossReason = "the adapter started with no complete history"
	a.Detach()
	return nil
}
