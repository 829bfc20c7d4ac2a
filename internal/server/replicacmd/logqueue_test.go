package replicacmd

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestLogQueueDropsAndReportsWhatABlockedDestinationCannotTake(t *testing.T) {
	reader, writer := io.Pipe()
	queue := startLogQueue(writer)
	for range 2 * logQueueCapacity {
		fmt.Fprintln(queue, "entry")
	}
	go func() {
		queue.closeQueue()
		writer.Close()
	}()
	data, err := io.ReadAll(reader)
	if count := strings.Count(string(data), "entry"); err != nil || count < logQueueCapacity || !strings.Contains(string(data), "were dropped") {
		t.Errorf("%d records were written, with error %v; expected at least %d and a report of the rest", count, err, logQueueCapacity)
	}
}
