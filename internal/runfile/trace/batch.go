package trace

import (
	"fmt"
	"runtime"

	"fenmark.example/fenmark/internal/util/workers"
)

// batchBytes is the size of the lines that are decoded together, on every core.
const batchBytes = 4 << 20

// lineBatch decodes lines, and keeps their order. After maxProblemCount malformed ones it takes no more.
type lineBatch struct {
	data     []byte
	lines    []pendingLine
	records  []Record
	problems []string
}

type pendingLine struct {
	number, start, end int
	record             Record
	err                error
}

func (b *lineBatch) addLine(number int, line []byte) {
	b.lines = append(b.lines, pendingLine{number: number, start: len(b.data), end: len(b.data) + len(line)})
	if b.data = append(b.data, line...); len(b.data) >= batchBytes {
		b.decodeLines()
	}
}

// decodeLines moves the pending lines to records and problems.
func (b *lineBatch) decodeLines() {
	workers.Pool(runtime.GOMAXPROCS(0)).RunTasks(len(b.lines), func(_, index int) {
		line := &b.lines[index]
		line.err = line.record.UnmarshalJSON(b.data[line.start:line.end])
	})
	for index := 0; index < len(b.lines) && len(b.problems) < maxProblemCount; index++ {
		if line := &b.lines[index]; line.err != nil {
			b.problems = append(b.problems, fmt.Sprintf("line %d: %v", line.number, line.err))
		} else {
			b.records = append(b.records, line.record)
		}
	}
	b.data, b.lines = b.data[:0], b.lines[:0]
}
