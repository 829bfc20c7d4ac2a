package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// A state file has two slots, written in turn, so that a torn write leaves the
// previous state and a save needs one fdatasync and no rename. A slot holds a
// CRC-32 of the rest, a version, the data's length, a sequence number and the data.
const (
	slotBytes        = 2048
	slotCount        = 2
	slotHeaderBytes  = 16
	stateFileVersion = 1
)

// GetStatePath returns the state file of the controller of one switch.
func GetStatePath(directory string, switchIndex int) string {
	return filepath.Join(directory, strconv.Itoa(switchIndex)+".state")
}

// stateFile implements controller.Store. It holds no descriptor between calls.
type stateFile struct {
	path     string
	sequence uint64
	// diskSlots bounds the concurrent loads and saves of a process, each of which occupies a thread.
	diskSlots chan struct{}
	gate      *effectGate
}

// Load returns the newest intact state, or nil if there is no file. If no slot
// is intact it returns an empty record, which the controller counts as corrupt.
func (f *stateFile) Load() (state []byte, err error) {
	f.diskSlots <- struct{}{}
	defer func() { <-f.diskSlots }()
	f.sequence = 0
	content, err := os.ReadFile(f.path)
	if errors.Is(err, os.ErrNotExist) || err == nil && len(content) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for ; len(content) >= slotBytes; content = content[slotBytes:] {
		slot := content[:slotBytes]
		if binary.LittleEndian.Uint32(slot) != crc32.ChecksumIEEE(slot[4:]) {
			continue
		}
		version, size := binary.LittleEndian.Uint16(slot[4:]), int(binary.LittleEndian.Uint16(slot[6:]))
		if version != stateFileVersion || size > slotBytes-slotHeaderBytes {
			return nil, fmt.Errorf("%s has format version %d and length %d, expected version %d", f.path, version, size, stateFileVersion)
		}
		if sequence := binary.LittleEndian.Uint64(slot[8:]); sequence > f.sequence {
			f.sequence, state = sequence, slot[slotHeaderBytes:][:size]
		}
	}
	if f.sequence == 0 {
		return []byte{}, nil
	}
	return state, nil
}

// Save makes state durable.
func (f *stateFile) Save(state []byte) error {
	if len(state) > slotBytes-slotHeaderBytes {
		return fmt.Errorf("state has %d bytes, expected at most %d", len(state), slotBytes-slotHeaderBytes)
	}
	f.diskSlots <- struct{}{}
	defer func() { <-f.diskSlots }()
	isFirst, size := f.sequence == 0, slotBytes
	if isFirst {
		size *= slotCount // allocates the second slot, and erases anything that Load refused
	}
	content := make([]byte, size)
	binary.LittleEndian.PutUint16(content[4:], stateFileVersion)
	binary.LittleEndian.PutUint16(content[6:], uint16(len(state)))
	binary.LittleEndian.PutUint64(content[8:], f.sequence+1)
	copy(content[slotHeaderBytes:], state)
	binary.LittleEndian.PutUint32(content, crc32.ChecksumIEEE(content[4:slotBytes]))
	if err := f.writeDurably(content, int64(f.sequence%slotCount)*slotBytes); err != nil {
		return err
	}
	if isFirst {
		if err := syncDirectory(filepath.Dir(f.path)); err != nil {
			return err
		}
	}
	f.sequence++
	return nil
}

func (f *stateFile) writeDurably(content []byte, offset int64) error {
	var file *os.File
	err := f.gate.runEffect(func() (err error) {
		if file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_, err = file.WriteAt(content, offset)
		}
		return err
	})
	if file == nil {
		return err
	}
	if err == nil {
		err = os.NewSyscallError("fdatasync "+f.path, syscall.Fdatasync(int(file.Fd())))
	}
	return errors.Join(err, file.Close())
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
