package dss

import (
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/util/input"
)

// maxNestingDepth bounds the chain of Redirect commands.
const maxNestingDepth = 64

// files is the interpreter's state of the file system.
type files struct {
	// directory is the base of relative paths.
	directory string
	// openPaths is the chain of files that are running.
	openPaths []string
	byteCount int
}

func (r *interpreter) runMaster(path string, text []byte) {
	r.runText(filepath.Clean(path), string(text))
	if r.propertyCount > maxPropertyCount {
		r.reportProblem("the script assigns more than %d properties", maxPropertyCount)
	}
}

// splitLines is strings.Lines, but a CR alone also ends a line.
func splitLines(text string) iter.Seq[string] {
	return strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text))
}

func (r *interpreter) runText(path, text string) {
	r.directory, r.openPaths = filepath.Dir(path), append(r.openPaths, path)
	number, isInComment := 0, false
	for line := range splitLines(text) {
		if number++; r.propertyCount > maxPropertyCount {
			break
		}
		line = strings.Trim(line, spaces+"\n")
		if isInComment || strings.HasPrefix(line, "/*") {
			isInComment = !strings.Contains(line, "*/")
			continue
		}
		r.location = Location{path, number}
		r.runLine(line)
	}
	r.openPaths = r.openPaths[:len(r.openPaths)-1]
}

// runFile implements Redirect, and Compile, which also stays in the file's directory.
func (r *interpreter) runFile(name string, isCompile bool) {
	path, directory := r.resolvePath(name), r.directory
	if _, err := os.Stat(path); err != nil && filepath.Ext(path) == "" {
		path = r.resolvePath(name + ".dss")
	}
	if index := slices.Index(r.openPaths, path); index >= 0 {
		r.reportProblem("Redirect cycle: %s -> %s", strings.Join(r.openPaths[index:], " -> "), path)
	} else if len(r.openPaths) >= maxNestingDepth {
		r.reportProblem("Redirect commands are nested more than %d deep", maxNestingDepth)
	} else if text, isRead := r.readText(path); isRead {
		if r.runText(path, text); !isCompile {
			r.directory = directory
		}
	}
}

// resolvePath reads name as Windows does: either slash separates, and the letter case is free.
func (r *interpreter) resolvePath(name string) string {
	name, path := strings.ReplaceAll(name, `\`, "/"), r.directory
	if filepath.IsAbs(name) {
		path = "/"
	}
	for part := range strings.SplitSeq(name, "/") {
		if _, err := os.Lstat(filepath.Join(path, part)); err != nil {
			entries, _ := os.ReadDir(path) // readText reports a missing directory
			if i := slices.IndexFunc(
				entries,
				func(e os.DirEntry) bool { return strings.EqualFold(e.Name(), part) },
			); i >= 0 {
				part = entries[i].Name()
			}
		}
		path = filepath.Join(path, part)
	}
	return path
}

func (r *interpreter) readText(path string) (text string, isRead bool) {
	// Each read counts as at least this, which bounds the number of reads too.
	const minByteCount = 4096
	if r.byteCount > input.MaxFileBytes {
		return "", false
	}
	data, err := input.ReadFile(path)
	if err == nil {
		data, err = input.DecodeText(path, data)
	}
	if r.byteCount += max(len(data), minByteCount); r.byteCount > input.MaxFileBytes {
		r.reportProblem("the script reads more than %d MiB in all", input.MaxFileBytes>>20)
	}
	if err != nil {
		r.reportProblem("cannot read %v", err)
	}
	return string(data), err == nil
}

// expandFileArray replaces `file=PATH` with the text of that file.
func (r *interpreter) expandFileArray(value string) string {
	if !strings.Contains(value, "=") {
		return value
	}
	if parameters := splitParameters(value); len(parameters) == 1 && parameters[0].name == "file" {
		value, _ = r.readText(r.resolvePath(parameters[0].value))
	}
	return value
}

func (r *interpreter) readPositions(name string, isGeographic bool) {
	path := r.resolvePath(name)
	text, _ := r.readText(path)
	r.location = Location{File: path}
	for line := range splitLines(text) {
		r.location.Line++
		r.addPosition(splitParameters(strings.TrimSuffix(line, "\n")), isGeographic)
	}
}

// addPosition takes a bus and two coordinates. It skips a heading, and a bus that has none.
func (r *interpreter) addPosition(parameters []parameter, isGeographic bool) {
	if len(parameters) < 3 {
		return
	}
	x, xErr := ParseNumber(parameters[1].value)
	y, yErr := ParseNumber(parameters[2].value)
	if xErr == nil && yErr == nil {
		r.Positions[strings.ToLower(parameters[0].value)] = Position{x, y, isGeographic}
	} else if xErr == nil || yErr == nil {
		r.reportProblem("bus %.80q has coordinates %.40q and %.40q, expected numbers",
			parameters[0].value, parameters[1].value, parameters[2].value)
	}
}
