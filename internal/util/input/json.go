package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Scalar is implemented by types that accept more than one kind of JSON scalar.
type Scalar interface {
	// DecodeScalar receives the text of a string or number.
	DecodeScalar(text string) error
}

// DecodeJSON decodes data into the struct that target points to. Fields that
// are absent or null keep their values, so target may hold defaults. Field
// names match in any letter case. Unknown, duplicate and mistyped fields are
// errors, as are fields that break their `input:"required,positive"` tag.
// The error is an *Error.
func DecodeJSON(name string, data []byte, target any) error {
	problems := &Error{File: name}
	problems.DecodeJSON(data, target)
	return problems.Err()
}

// DecodeJSON is like the function DecodeJSON, but adds the problems to e. It
// reports whether the syntax was valid, in which case target holds every valid
// field and the caller can go on to check their meaning.
func (e *Error) DecodeJSON(data []byte, target any) bool {
	text, err := NormalizeJSON(e.File, data)
	if err != nil {
		e.Addf("%v", err)
		return false
	}
	d := &decoder{
		tokens:   jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true)),
		problems: e,
		tables:   map[reflect.Type]fieldTable{},
		text:     text,
	}
	isObject := d.tokens.PeekKind() == '{'
	err = d.decodeValue(reflect.ValueOf(target).Elem())
	d.flushProblems()
	if errors.Is(err, errTooManyProblems) {
		e.Problems = append(e.Problems, "too many problems; the rest of the file was not checked")
		return false
	}
	if err != nil {
		e.Addf("%s", DescribeSyntaxError(text, err))
		return false
	}
	if !isObject && e.Err() == nil {
		e.Addf("expected an object, found null")
	}
	if rest := bytes.TrimSpace(text[d.tokens.InputOffset():]); len(rest) > 0 {
		e.Addf("unexpected text %.20q after the top-level value", rest)
	}
	return isObject
}

// DescribeSyntaxError adds the line and column to an error from parsing text.
func DescribeSyntaxError(text []byte, err error) string {
	var syntaxError *jsontext.SyntacticError
	switch {
	case errors.As(err, &syntaxError):
		prefix := text[:min(int(syntaxError.ByteOffset), len(text))]
		return fmt.Sprintf("line %d, column %d: invalid JSON: %v",
			bytes.Count(prefix, []byte("\n"))+1, len(prefix)-bytes.LastIndexByte(prefix, '\n'), syntaxError.Err)
	case errors.Is(err, io.EOF):
		return "file is empty, expected a JSON object"
	}
	return err.Error()
}

// pathStep is a field name, or an array index if the name is empty.
type pathStep struct {
	name  string
	index int
}

// pendingProblem waits for the end of its array element, whose id may come last.
type pendingProblem struct{ path, message string }

// decoder walks the tokens and the target together. Its methods return only
// syntax errors. Recursion is bounded by the depth of the target's type.
type decoder struct {
	tokens   *jsontext.Decoder
	problems *Error
	tables   map[reflect.Type]fieldTable
	path     []pathStep
	pending  []pendingProblem
	// text is the input of tokens, in the decoder of a whole file.
	text []byte
}

func (d *decoder) formatPath() string {
	var text strings.Builder
	for _, step := range d.path {
		if step.name == "" {
			fmt.Fprintf(&text, "[%d]", step.index)
		} else {
			text.WriteString("." + step.name)
		}
	}
	return strings.TrimPrefix(text.String(), ".")
}

func (d *decoder) reportProblem(format string, arguments ...any) {
	if len(d.pending) >= maxListedProblems {
		d.problems.OmittedCount++
		return
	}
	d.pending = append(d.pending, pendingProblem{d.formatPath(), fmt.Sprintf(format, arguments...)})
}

// labelProblems adds the element's id to the paths of pending[first:].
func (d *decoder) labelProblems(first int, element reflect.Value) {
	if first == len(d.pending) || element.Kind() != reflect.Struct {
		return
	}
	id := element.FieldByName("ID")
	if id.Kind() != reflect.String || id.String() == "" {
		return
	}
	prefix := d.formatPath()
	for index := first; index < len(d.pending); index++ {
		problem := &d.pending[index]
		problem.path = fmt.Sprintf("%s (%.80q)%s", prefix, id.String(), strings.TrimPrefix(problem.path, prefix))
	}
}

func (d *decoder) flushProblems() {
	for _, problem := range d.pending {
		d.problems.Addf("%s", strings.TrimPrefix(problem.path+": "+problem.message, ": "))
	}
}

func (d *decoder) decodeValue(target reflect.Value) error {
	kind := d.tokens.PeekKind()
	switch {
	case kind == 'n':
		return d.tokens.SkipValue()
	case target.Kind() == reflect.Pointer:
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		return d.decodeValue(target.Elem())
	case kind == '{' && target.Kind() == reflect.Struct:
		return d.decodeObject(target)
	case kind == '[' && target.Kind() == reflect.Slice:
		return d.decodeArray(target)
	case kind == '{' && target.Kind() == reflect.Map:
		return d.decodeMap(target)
	}
	raw, err := d.tokens.ReadValue()
	if err != nil {
		return err
	}
	if err := assignScalar(target, raw); err != nil {
		d.reportProblem("%v, found %.60s", err, raw)
	}
	return nil
}

func (d *decoder) decodeChild(step pathStep, target reflect.Value, positive bool) error {
	d.path = append(d.path, step)
	problemCount := len(d.pending)
	isPresent := d.tokens.PeekKind() != 'n'
	err := d.decodeValue(target)
	isNotPositive := target.CanFloat() && target.Float() <= 0 || target.CanInt() && target.Int() <= 0
	if positive && isPresent && err == nil && problemCount == len(d.pending) && isNotPositive {
		d.reportProblem("must be greater than 0, found %v", target)
		target.SetZero()
	}
	if step.name == "" {
		d.labelProblems(problemCount, target)
	}
	d.path = d.path[:len(d.path)-1]
	return err
}

// iterateMembers calls decodeMember for each member of an object or array.
func (d *decoder) iterateMembers(closer jsontext.Kind, decodeMember func() error) error {
	if _, err := d.tokens.ReadToken(); err != nil {
		return err
	}
	for d.tokens.PeekKind() != closer {
		if err := decodeMember(); err != nil {
			return err
		}
	}
	_, err := d.tokens.ReadToken()
	return err
}

func (d *decoder) decodeObject(target reflect.Value) error {
	table, ok := d.tables[target.Type()]
	if !ok {
		table = buildFieldTable(target.Type())
		d.tables[target.Type()] = table
	}
	var seen, present uint64
	err := d.iterateMembers('}', func() error {
		token, err := d.tokens.ReadToken()
		if err != nil {
			return err
		}
		index := table.findField(token.String())
		if index < 0 {
			d.reportProblem("unknown field %.80q (known fields: %s)", token.String(), table.joinNames())
			return d.tokens.SkipValue()
		}
		f := &table[index]
		if seen&(1<<index) != 0 {
			d.reportProblem("duplicate field %q", f.name)
			return d.tokens.SkipValue()
		}
		seen |= 1 << index
		if d.tokens.PeekKind() != 'n' {
			present |= 1 << index
		}
		return d.decodeChild(pathStep{name: f.name}, target.FieldByIndex(f.index), f.positive)
	})
	for index, f := range table {
		if err == nil && f.required && present&(1<<index) == 0 {
			d.reportProblem("required field %q is missing", f.name)
		}
	}
	return err
}

func (d *decoder) decodeArray(target reflect.Value) error {
	target.SetZero()
	return d.iterateMembers(']', func() error {
		index := target.Len()
		if index >= elementsPerTask && d.text != nil && len(d.pending) == 0 {
			return d.decodeRest(target)
		}
		if index == target.Cap() {
			target.Grow(index + 1) // doubling copies a long list less often than the default growth
		}
		target.SetLen(index + 1)
		return d.decodeElement(target, index)
	})
}

func (d *decoder) decodeElement(target reflect.Value, index int) error {
	if d.tokens.PeekKind() == 'n' {
		d.reportProblem("element %d is null", index)
	}
	if len(d.pending) >= maxListedProblems {
		// The file is already refused; more elements would only use memory.
		return errTooManyProblems
	}
	return d.decodeChild(pathStep{index: index}, target.Index(index), false)
}

var errTooManyProblems = errors.New("too many problems")

func (d *decoder) decodeMap(target reflect.Value) error {
	target.Set(reflect.MakeMap(target.Type()))
	return d.iterateMembers('}', func() error {
		token, err := d.tokens.ReadToken()
		if err != nil {
			return err
		}
		key := reflect.ValueOf(token.String()).Convert(target.Type().Key())
		if target.MapIndex(key).IsValid() {
			d.reportProblem("duplicate key %.80q", key.String())
		}
		value := reflect.New(target.Type().Elem()).Elem()
		err = d.decodeChild(pathStep{name: strconv.Quote(key.String())}, value, false)
		target.SetMapIndex(key, value)
		return err
	})
}

// assignScalar stores raw in target, or returns what was expected instead.
func assignScalar(target reflect.Value, raw jsontext.Value) error {
	kind := raw.Kind()
	text := []byte(raw)
	if kind == '"' {
		var err error
		if text, err = jsontext.AppendUnquote(nil, raw); err != nil {
			return err
		}
	}
	if scalar, ok := target.Addr().Interface().(Scalar); ok {
		return scalar.DecodeScalar(string(text))
	}
	switch target.Kind() {
	case reflect.String:
		if kind != '"' {
			return errors.New("expected a string")
		}
		target.SetString(string(text))
	case reflect.Bool:
		if kind != 't' && kind != 'f' {
			return errors.New("expected true or false")
		}
		target.SetBool(kind == 't')
	case reflect.Struct, reflect.Map:
		return errors.New("expected an object")
	case reflect.Slice:
		return errors.New("expected an array")
	default:
		return assignNumber(target, strings.TrimSpace(string(text)))
	}
	return nil
}

// assignNumber takes the text of a number, which may have been quoted.
func assignNumber(target reflect.Value, text string) error {
	number, err := strconv.ParseFloat(text, 64)
	isInteger := number == math.Trunc(number) && math.Abs(number) <= 1<<53
	switch {
	case err != nil || math.IsNaN(number) || math.IsInf(number, 0):
		return errors.New("expected a finite number")
	case target.CanFloat():
		target.SetFloat(number)
	case isInteger && target.CanInt() && !target.OverflowInt(int64(number)):
		target.SetInt(int64(number))
	case isInteger && target.CanUint() && number >= 0 && !target.OverflowUint(uint64(number)):
		target.SetUint(uint64(number))
	default:
		return fmt.Errorf("expected an integer in the range of %s", target.Kind())
	}
	return nil
}
