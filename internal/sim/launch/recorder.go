package launch

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// getTracePath returns the file of one host's records, which are not sorted.
func getTracePath(directory, hostName string) string {
	return filepath.Join(directory, "trace-"+hostName+".jsonl")
}

// getResourcesPath returns the file of one host's figures, which exists only if the host completed the run.
func getResourcesPath(directory, hostName string) string {
	return filepath.Join(directory, "resources-"+hostName+".json")
}

// recorder writes one host's trace. It is safe for concurrent use. A write
// error persists, and close returns it.
type recorder struct {
	mutex  sync.Mutex
	file   *os.File
	writer *trace.Writer
}

func createRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &recorder{file: file, writer: trace.NewWriter(file)}, nil
}

func (r *recorder) writeRecord(record trace.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.writer.Write(record)
}

func (r *recorder) flush() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writer.Flush()
}

func (r *recorder) close() error { return errors.Join(r.flush(), r.file.Close()) }
