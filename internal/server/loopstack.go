package server

import (
	"regexp"
	"runtime/pprof"
	"strings"
	"time"
)

const (
	// The stack of a turn longer than stalledTurnTime is logged, at most once in stackLogInterval.
	stalledTurnTime  = 400 * time.Millisecond
	stackLogInterval = 5 * time.Second
)

// stackFrame matches a frame of a goroutine profile in text form, and captures the function without its import path.
var stackFrame = regexp.MustCompile(`(?m)^#\t\S+\t(?:\S*/)?(\S+)\+0x`)

// takeStackRequest reports whether the stack of the present turn is due.
func (w *stallWatch) takeStackRequest(now time.Duration) bool {
	turnStart := time.Duration(w.turnStart.Load())
	if turnStart == 0 || now-turnStart < stalledTurnTime || now < w.nextStackAt {
		return false
	}
	w.nextStackAt = now + stackLogInterval
	return true
}

// logLoopStack shows what a rare long turn is doing, which a sampled profile seldom covers.
func (s *Server) logLoopStack() {
	s.logger.Warn("the event loop is stalled", "loop", listStacks("runLoop"), "workers", listStacks("RunTasks.func"))
}

// listStacks returns the distinct stacks that have a function whose name contains part. Each begins with its innermost
// call.
func listStacks(part string) (stacks []string) {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A Builder returns no error.
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		var functions []string
		for _, frame := range stackFrame.FindAllStringSubmatch(stack, -1) {
			functions = append(functions, frame[1])
		}
		if text := strings.Join(functions, " < "); strings.Contains(text, part) {
			stacks = append(stacks, text)
		}
	}
	return stacks
}
