package soak

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// lineWriter appends JSON values to a file, one a line. It is safe for
// concurrent use. A write error persists, and close returns it.
type lineWriter struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

func createLineWriter(path string) (*lineWriter, error) {
	file, err := os.Create(path)
	return &lineWriter{file: file}, err
}

func (w *lineWriter) writeLine(value any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(value)
	}
}

func (w *lineWriter) close() error { return errors.Join(w.err, w.file.Close()) }

// readLines returns the values that a lineWriter wrote to path.
func readLines[T any](path string) ([]*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var values []*T
	for decoder := json.NewDecoder(file); ; {
		value := new(T)
		if err := decoder.Decode(value); errors.Is(err, io.EOF) {
			return values, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, len(values)+1, err)
		}
		values = append(values, value)
	}
}
