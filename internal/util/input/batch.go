package input

import (
	"bytes"
	"cmp"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json/jsontext"

	"fenmark.example/fenmark/internal/util/workers"
)

// A long array is decoded and encoded on every core, in tasks of elementsPerTask elements.
const elementsPerTask = 1024

func getPool() workers.Pool { return workers.Pool(runtime.GOMAXPROCS(0)) }

// decodeRest appends the remaining elements of the current array to target. Finding their bounds takes a sixth of the
// time of decoding them, and only that is serial.
func (d *decoder) decodeRest(target reflect.Value) error {
	var tasks [][]byte
	var count, start int
	var syntaxError error
	for ; d.tokens.PeekKind() != ']'; count++ {
		var raw jsontext.Value
		if raw, syntaxError = d.tokens.ReadValue(); syntaxError != nil {
			break
		}
		end := int(d.tokens.InputOffset())
		if count%elementsPerTask == 0 {
			tasks, start = append(tasks, nil), end-len(raw)
		}
		tasks[len(tasks)-1] = d.text[start:end]
	}
	first := target.Len()
	target.Grow(count)
	target.SetLen(first + count)
	var problemCount atomic.Int64
	decoders, errs := make([]*decoder, len(tasks)), make([]error, len(tasks))
	getPool().RunTasks(len(tasks), func(_, task int) {
		if problemCount.Load() > maxListedProblems { // The earlier tasks have found enough.
			errs[task] = errTooManyProblems
			return
		}
		array := bytes.NewBuffer(slices.Concat([]byte("["), tasks[task], []byte("]")))
		child, index := &decoder{
			tokens: jsontext.NewDecoder(array, jsontext.AllowDuplicateNames(true)), problems: &Error{},
			tables: map[reflect.Type]fieldTable{}, path: slices.Clone(d.path),
		}, first+task*elementsPerTask-1
		decoders[task], errs[task] = child, child.iterateMembers(']', func() error {
			index++
			return child.decodeElement(target, index)
		})
		problemCount.Add(int64(len(child.pending)))
	})
	for task, child := range decoders {
		if child != nil {
			d.pending = append(d.pending, child.pending...)
			d.problems.OmittedCount += child.problems.OmittedCount
		}
		if errs[task] != nil || len(d.pending) > maxListedProblems {
			return cmp.Or(errs[task], errTooManyProblems)
		}
	}
	return syntaxError
}
