package host

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// The verbs of the control stream. Each acts on the controllers whose switch
// indexes follow it on the line, as the signal would on a process of its own.
const (
	VerbStop   = "stop"   // SIGKILL
	VerbStart  = "start"  // a restart
	VerbPause  = "pause"  // SIGSTOP
	VerbResume = "resume" // SIGCONT
)

// ServeControl carries out the commands on stream until it ends. It writes the
// line "ok" first, and again after each command.
func (h *Host) ServeControl(stream io.ReadWriter) error {
	reader := bufio.NewReaderSize(stream, 256)
	for {
		if _, err := io.WriteString(stream, "ok\n"); err != nil {
			return err
		}
		line, err := reader.ReadString('\n')
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		verb, arguments, _ := strings.Cut(line, " ")
		for argument := range strings.FieldsSeq(arguments) {
			index, err := strconv.Atoi(argument)
			if err != nil || h.slots[index] == nil {
				return fmt.Errorf("control command %q names switch index %q, which has no controller here", verb, argument)
			}
			if err := h.applyVerb(verb, h.slots[index]); err != nil {
				return err
			}
		}
	}
}

func (h *Host) applyVerb(verb string, s *slot) error {
	switch verb {
	case VerbStop:
		stopController(s)
	case VerbStart:
		h.startController(s)
	case VerbPause, VerbResume:
		if i := s.running.Load(); i != nil {
			i.updateInput(func() { i.paused = verb == VerbPause })
		}
	default:
		return fmt.Errorf("control verb is %q, expected stop, start, pause or resume", verb)
	}
	return nil
}
