package input

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// EncodeJSON encodes a struct with one top-level field a line, and one element
// a line in top-level arrays, so that large files stay readable and diffable.
// It panics on a value that JSON cannot hold, such as NaN.
func EncodeJSON(value any) []byte {
	compact, err := json.Marshal(value, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
	requireSuccess(err)
	tokens := jsontext.NewDecoder(bytes.NewBuffer(compact))
	output := make([]byte, 0, len(compact)+len(compact)/8)
	copyToken := func(prefix string) {
		token, err := tokens.ReadToken()
		requireSuccess(err)
		output = append(append(output, prefix...), token.String()...)
	}
	copyValue := func(prefix string) {
		raw, err := tokens.ReadValue()
		requireSuccess(err)
		output = append(append(output, prefix...), raw...)
	}
	copyToken("")
	for fieldPrefix := "\n "; tokens.PeekKind() != '}'; fieldPrefix = ",\n " {
		copyValue(fieldPrefix)
		if tokens.PeekKind() != '[' {
			copyValue(": ")
			continue
		}
		copyToken(": ")
		for elementPrefix := "\n  "; tokens.PeekKind() != ']'; elementPrefix = ",\n  " {
			copyValue(elementPrefix)
		}
		copyToken("\n ")
	}
	copyToken("\n")
	return append(output, '\n')
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
