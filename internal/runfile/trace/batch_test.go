package trace

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestReadKeepsTheOrderAndTheLineNumbersAcrossBatches(t *testing.T) {
	const lineCount, malformedLine = 100, 77
	var text strings.Builder
	for number := 1; number <= lineCount; number++ {
		if number == malformedLine {
			text.WriteString("x")
		}
		fmt.Fprintf(&text, `{"t":%d,%s"type":"end"}`+"\n", number, strings.Repeat(" ", batchBytes/40))
	}
	records, err := Read(strings.NewReader(text.String()))
	if err == nil || !strings.HasPrefix(err.Error(), "line 77: ") || len(records) != lineCount-1 {
		t.Fatalf("Read returned %d records and %v, expected 99 and an error for line 77", len(records), err)
	}
	for index := 1; index < len(records); index++ {
		if step := records[index].T - records[index-1].T; step < time.Second {
			t.Fatalf("records[%d] follows its predecessor by %v, expected at least 1s", index, step)
		}
	}
}
