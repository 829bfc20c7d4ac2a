package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// Store holds a controller's one durable record.
type Store interface {
	// Load returns the record, or nil if there is none.
	Load() ([]byte, error)
	// Save replaces the record, and returns once it is durable. It may retain record.
	Save(record []byte) error
}

// The record is stateMagic, a version byte, five big-endian 64-bit fields (the cabinet and the address,
// then the others of durableState), a count byte and that many 64-bit fingerprints of the
// controller's key, the 64-bit history id, a byte that is 1 for isOpenUnconditional, the encoded grant, and a CRC-32
// of all that. Versions 1 to 4 lack that byte, and versions 1 to 3 the history id.
// Versions 1 and 2 have no count and no fingerprints. Version 1 has cabinet 0, so its third field matches no event.
const (
	stateMagic       = "FMCS"
	stateVersion     = 5
	stateHeaderBytes = len(stateMagic) + 1 + 5*8
	// maxFingerprintCount bounds the size of a record. The newest key generations are kept.
	maxFingerprintCount = 32

	// lazySaveDelay bounds how long a witness or a failed write stays unsaved.
	lazySaveDelay = 30 * time.Second
)

var errCorruptState = errors.New("state record is truncated or fails its checksum")

// durableState outlives a boot. Losing it is safe, since commands are tied to
// one boot and the supervisor reissues grants.
type durableState struct {
	epoch uint64
	// commandCabinet and commandSequence identify the switch's latest event when that epoch was accepted.
	commandCabinet  uint32
	commandSequence uint64
	witnessTerm     uint64
	witnessIndex    uint64
	grant           *fieldpb.Grant
	// keyFingerprints names the cluster that issued the other fields. It is empty in a record of version 1 or 2.
	keyFingerprints []uint64
	witnessHistory  uint64
	// isOpenUnconditional is fieldlink.Status.IsOpenUnconditional.
	isOpenUnconditional bool
}

type storage struct {
	witnessDelay time.Duration
	// saveAt is when unsaved state is written, or Never if there is none.
	saveAt  time.Duration
	store   Store
	address fieldlink.Address
}

func encodeState(address fieldlink.Address, state *durableState) ([]byte, error) {
	grant, err := state.grant.MarshalVT()
	if err != nil {
		return nil, err
	}
	record :=
		append(make([]byte, 0, stateHeaderBytes+10+8*len(state.keyFingerprints)+len(grant)+crc32.Size), stateMagic...)
	record = append(record, stateVersion)
	for _, field := range []uint64{uint64(state.commandCabinet)<<32 | uint64(address), state.epoch, state.commandSequence, state.witnessTerm, state.witnessIndex} {
		record = binary.BigEndian.AppendUint64(record, field)
	}
	record = append(record, byte(len(state.keyFingerprints)))
	for _, fingerprint := range state.keyFingerprints {
		record = binary.BigEndian.AppendUint64(record, fingerprint)
	}
	var openByte byte
	if state.isOpenUnconditional {
		openByte = 1
	}
	record = append(append(binary.BigEndian.AppendUint64(record, state.witnessHistory), openByte), grant...)
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record)), nil
}

func decodeState(address fieldlink.Address, record []byte) (durableState, error) {
	end := len(record) - crc32.Size
	if end <= len(stateMagic) || string(record[:len(stateMagic)]) != stateMagic ||
		crc32.ChecksumIEEE(record[:end]) != binary.BigEndian.Uint32(record[end:]) {
		return durableState{}, errCorruptState
	}
	version := record[len(stateMagic)]
	if version < 1 || version > stateVersion {
		return durableState{}, fmt.Errorf("state record has format version %d; this build reads versions 1 to %d", version, stateVersion)
	}
	if end < stateHeaderBytes {
		return durableState{}, errCorruptState
	}
	getField := func(i int) uint64 { return binary.BigEndian.Uint64(record[len(stateMagic)+1+8*i:]) }
	if owner := fieldlink.Address(getField(0)); owner != address {
		return durableState{}, fmt.Errorf("state record belongs to %v", owner)
	}
	state := durableState{getField(1), uint32(getField(0) >> 32), getField(2), getField(3), getField(4),
		&fieldpb.Grant{}, nil, 0, false}
	rest := record[stateHeaderBytes:end]
	if version >= 3 {
		if len(rest) == 0 || len(rest) < 1+8*int(rest[0]) {
			return durableState{}, errCorruptState
		}
		for index := range int(rest[0]) {
			state.keyFingerprints = append(state.keyFingerprints, binary.BigEndian.Uint64(rest[1+8*index:]))
		}
		rest = rest[1+8*int(rest[0]):]
	}
	if version >= 4 {
		if len(rest) < 8 {
			return durableState{}, errCorruptState
		}
		state.witnessHistory, rest = binary.BigEndian.Uint64(rest), rest[8:]
	}
	if version >= 5 {
		if len(rest) == 0 {
			return durableState{}, errCorruptState
		}
		state.isOpenUnconditional, rest = rest[0] != 0, rest[1:]
	}
	if err := state.grant.UnmarshalVT(rest); err != nil {
		return durableState{}, errCorruptState
	}
	return state, nil
}

// loadState treats a corrupt record, and one of another cluster, as an empty disk. It refuses
// an unreadable one, one of another format version and one of another controller.
func (c *Controller) loadState(now time.Duration, key fieldlink.ControllerKey) error {
	fingerprints := key[max(0, len(key)-maxFingerprintCount):].ListFingerprints()
	c.durable.keyFingerprints = fingerprints
	record, err := c.storage.store.Load()
	if err != nil || record == nil {
		return err
	}
	stored, err := decodeState(c.storage.address, record)
	if errors.Is(err, errCorruptState) {
		c.counters.add(corruptRecords)
		c.logger.Warn("starting with empty state", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	switch {
	case slices.ContainsFunc(stored.keyFingerprints, func(fingerprint uint64) bool { return slices.Contains(fingerprints, fingerprint) }):
	case len(stored.keyFingerprints) == 0 || key[0].Generation > 1:
		// The record names no cluster, or its keys may be retired ones of this cluster. Its grant applies only until any leader's replaces it.
		stored.grant.Version = 0
	default:
		c.counters.add(foreignRecords)
		c.logger.Warn("starting with empty state, since the stored one was written under keys that the key file lacks, as in another cluster")
		return nil
	}
	if !slices.Equal(stored.keyFingerprints, fingerprints) {
		stored.keyFingerprints, c.storage.saveAt = fingerprints, now
	}
	c.durable = stored
	if err := c.endpoint.SetPeers(c.durable.grant); err != nil {
		c.logger.Warn("stored grant discarded", "error", err)
		c.durable.grant = nil
	}
	return nil
}

// saveState reports whether the state is now durable.
func (c *Controller) saveState(now time.Duration) bool {
	record, err := encodeState(c.storage.address, &c.durable)
	if err == nil {
		err = c.storage.store.Save(record)
	}
	if err != nil {
		c.counters.add(failedWrites)
		c.logger.Warn("state not saved", "error", err)
		c.storage.saveAt = now + lazySaveDelay
		return false
	}
	c.storage.saveAt = Never
	return true
}
