package input

import (
	"bytes"
	"io"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// elementSeparator precedes each element of a top-level array but the first.
const elementSeparator = ",\n  "

var marshalOptions = json.JoinOptions(json.Deterministic(true), jsontext.AllowInvalidUTF8(true))

// EncodeJSON encodes a struct with one top-level field a line, and one element
// a line in top-level arrays, so that large files stay readable and diffable.
// It panics on a value that JSON cannot hold, such as NaN.
func EncodeJSON(value any) []byte {
	var output bytes.Buffer
	WriteJSON(&output, value)
	return output.Bytes()
}

// WriteJSON writes the result of EncodeJSON to output, which must not fail.
func WriteJSON(output io.Writer, value any) {
	head, tails := splitLongArrays(value)
	compact, err := json.Marshal(head, marshalOptions)
	requireSuccess(err)
	tokens := jsontext.NewDecoder(bytes.NewBuffer(compact))
	writeText := func(text string) {
		_, err := io.WriteString(output, text)
		requireSuccess(err)
	}
	copyToken := func(prefix string) {
		token, err := tokens.ReadToken()
		requireSuccess(err)
		writeText(prefix + token.String())
	}
	copyValue := func(prefix string) string {
		raw, err := tokens.ReadValue()
		requireSuccess(err)
		writeText(prefix + string(raw))
		return string(raw)
	}
	copyToken("")
	for fieldPrefix := "\n "; tokens.PeekKind() != '}'; fieldPrefix = ",\n " {
		name := copyValue(fieldPrefix)
		if tokens.PeekKind() != '[' {
			copyValue(": ")
			continue
		}
		copyToken(": ")
		for elementPrefix := "\n  "; tokens.PeekKind() != ']'; elementPrefix = elementSeparator {
			copyValue(elementPrefix)
		}
		if tail, exists := tails[name]; exists {
			writeElements(output, tail)
		}
		copyToken("\n ")
	}
	copyToken("\n")
	writeText("\n")
}

// splitLongArrays returns a copy of the struct value in which each long slice of structs has only its first element,
// and the other elements by quoted field name.
func splitLongArrays(value any) (head any, tails map[string]reflect.Value) {
	original := reflect.Indirect(reflect.ValueOf(value))
	if original.Kind() != reflect.Struct {
		return value, nil
	}
	shortened, tails := reflect.New(original.Type()), map[string]reflect.Value{}
	shortened.Elem().Set(original)
	for _, f := range buildFieldTable(original.Type()) {
		member := shortened.Elem().Field(f.index[0])
		if member.Kind() == reflect.Slice && member.Type().Elem().Kind() == reflect.Struct && member.Len() > elementsPerTask {
			tails[`"`+f.name+`"`] = member.Slice(1, member.Len())
			member.SetLen(1)
		}
	}
	return shortened.Interface(), tails
}

// writeElements writes each of elements after elementSeparator.
func writeElements(output io.Writer, elements reflect.Value) {
	const tasksPerBatch = 64
	buffers := make([]bytes.Buffer, tasksPerBatch)
	for first := 0; first < elements.Len(); first += tasksPerBatch * elementsPerTask {
		errs := make([]error, tasksPerBatch)
		getPool().RunTasks(tasksPerBatch, func(_, task int) {
			start := first + task*elementsPerTask
			for index := start; index < min(start+elementsPerTask, elements.Len()) && errs[task] == nil; index++ {
				buffers[task].WriteString(elementSeparator)
				errs[task] = json.MarshalWrite(&buffers[task], elements.Index(index).Addr().Interface(), marshalOptions)
			}
		})
		for task := range buffers {
			requireSuccess(errs[task])
			_, err := buffers[task].WriteTo(output)
			requireSuccess(err)
		}
	}
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
