package host

import (
	"errors"
	"time"

	"fenmark.example/fenmark/internal/controller"
)

// saveTimeout leaves an open, which proceeds without its save, time to start before its command expires.
const saveTimeout = 1500 * time.Millisecond

var errSaveTimeout = errors.New("a write of the state file has not finished within its timeout")

// timedStore turns a hung disk into a failed one, on which a controller still reports, opens and isolates.
type timedStore struct {
	controller.Store
	// result is that of the save in progress, or nil.
	result chan error
}

// Save fails at once while a save that has timed out is still in progress, so that records are written in order.
func (s *timedStore) Save(record []byte) error {
	if s.result != nil && len(s.result) == 0 {
		return errSaveTimeout
	}
	result := make(chan error, 1)
	go func() { result <- s.Store.Save(record) }()
	select {
	case err := <-result:
		s.result = nil
		return err
	case <-time.After(saveTimeout):
		s.result = result
		return errSaveTimeout
	}
}
