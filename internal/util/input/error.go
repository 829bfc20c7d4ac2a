// Package input reads users' files: it limits their size, decodes JSON
// strictly, and collects every problem of a file in one error.
package input

import (
	"fmt"
	"strings"
)

// maxListedProblems bounds the memory and the message of one Error.
const maxListedProblems = 200

// Error lists the problems of one input file. Functions return it as *Error.
type Error struct {
	File     string
	Problems []string
	// OmittedCount counts the problems beyond those listed.
	OmittedCount int
}

// Errorf returns an *Error with one problem.
func Errorf(file, format string, arguments ...any) error {
	return &Error{File: file, Problems: []string{fmt.Sprintf(format, arguments...)}}
}

// Addf records one problem.
func (e *Error) Addf(format string, arguments ...any) {
	if len(e.Problems) >= maxListedProblems {
		e.OmittedCount++
		return
	}
	e.Problems = append(e.Problems, fmt.Sprintf(format, arguments...))
}

// Err returns e, or nil if it holds no problem.
func (e *Error) Err() error {
	if len(e.Problems) == 0 {
		return nil
	}
	return e
}

// Error prints one problem a line, each prefixed with the file name.
func (e *Error) Error() string {
	lines := make([]string, 0, len(e.Problems)+1)
	for _, problem := range e.Problems {
		lines = append(lines, e.File+": "+problem)
	}
	if e.OmittedCount > 0 {
		lines = append(lines, fmt.Sprintf("%s: and %d more problems", e.File, e.OmittedCount))
	}
	return strings.Join(lines, "\n")
}
