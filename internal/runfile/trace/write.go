package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strconv"
	"time"
)

// Writer writes records as JSON lines. Equal records give equal bytes. It is
// buffered, and not safe for concurrent use.
type Writer struct {
	output *bufio.Writer
}

// NewWriter returns a Writer on output. The caller must call Flush.
func NewWriter(output io.Writer) *Writer {
	return &Writer{output: bufio.NewWriterSize(output, 64<<10)}
}

// Write appends one record. After an error, every later call and Flush fail too.
func (w *Writer) Write(record Record) error {
	_, err := w.output.Write(append(record.AppendJSON(w.output.AvailableBuffer()), '\n'))
	return err
}

// Flush writes the buffered records to the output.
func (w *Writer) Flush() error { return w.output.Flush() }

// WriteFile creates or replaces the file at path with records.
func WriteFile(path string, records []Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := NewWriter(file)
	for i := 0; i < len(records) && err == nil; i++ {
		err = writer.Write(records[i])
	}
	if err == nil {
		err = writer.Flush()
	}
	return errors.Join(err, file.Close())
}

// MarshalJSON implements json.Marshaler with the trace's format.
func (r Record) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// AppendJSON appends the record as one JSON object with the fields of its type.
func (r *Record) AppendJSON(buffer []byte) []byte {
	e := encoder(appendSeconds(append(buffer, `{"t":`...), r.T))
	e.putString("type", string(r.Type))
	switch r.Type {
	case TypeFault, TypeFaultCleared, TypeTagConfirmed, TypeTagReleased, TypeTagLost, TypeRepairReported:
		e.putString("bus", r.Bus)
		if r.Type == TypeRepairReported && r.SentT != 0 {
			e.putSeconds("sent_t", r.SentT)
		}
		if r.LiveLine {
			e.putString("kind", kindLiveLine)
		}
	case TypeAttested:
		e.putString("bus", r.Bus)
		e.putSeconds("sent_t", r.SentT)
	case TypeOrder:
		e.putString("id", r.ID)
		e.putString("bus", r.Bus)
		e.putString("state", string(r.State))
		e.putSeconds("sent_t", r.SentT)
	case TypeLockout:
		e.putString("switch", r.Switch)
		if r.Cause != "" {
			e.putString("cause", string(r.Cause))
		}
	case TypeReportDelayed:
		e.putString("switch", r.Switch)
		e.putSeconds("sent_t", r.SentT)
		e.putSeconds("delay_s", r.Delay)
	case TypeRecloseBlock:
		e.putString("switch", r.Switch)
		e.putBool("blocked", r.Blocked)
	case TypeBattery:
		e.putString("switch", r.Switch)
		e.putBool("empty", r.Empty)
	case TypeSource:
		e.putString("source", r.Source)
		e.putBool("live", r.Live)
	case TypeSwitch:
		e.putString("switch", r.Switch)
		e.putString("position", string(r.Position))
		e.putString("cause", string(r.Cause))
		if r.Cause == CauseCommand {
			e.putCommand(r)
		}
		if r.Cause == CauseCommand || r.CommandT != 0 {
			e.putSeconds("command_t", r.CommandT)
		}
	case TypeLineTestFailed:
		e.putString("switch", r.Switch)
		if r.Reclose {
			e.putBool("reclose", true)
			break
		}
		e.putCommand(r)
		e.putSeconds("command_t", r.CommandT)
	case TypeCloseRefused:
		e.putString("switch", r.Switch)
		e.putCommand(r)
		e.putString("reason", string(r.Reason))
	case TypeFailureStart, TypeFailureEnd:
		e.putInt("event", r.Event)
		if len(r.Replicas) > 0 {
			e.putValue("replicas", r.Replicas)
		}
	case TypeQuery:
		e.putSeconds("sent_t", r.SentT)
		e.putInt("replica", r.Replica)
		e.putBool("refused", r.Refused)
		e.putUint("version", r.Version)
		e.putAnswer(r.Switches)
	case TypePlan:
		e.putString("id", r.ID)
		e.putString("state", string(r.State))
		e.putValue("steps", append([]SwitchPosition{}, r.Steps...))
		if r.Purpose != "" {
			e.putString("purpose", r.Purpose)
		}
	case TypeOperator:
		if e.putInt("event", r.Event); r.ID != "" {
			e.putString("id", r.ID)
		}
		e.putSeconds("sent_t", r.SentT)
		e.putBool("refused", r.Refused)
		if r.Version != 0 {
			e.putUint("version", r.Version)
		}
	case TypeReports, TypeProcesses:
		e.putInt("count", r.Count)
	}
	return append(e, '}')
}

// encoder appends members to a JSON object that already has one.
type encoder []byte

func (e *encoder) startMember(name string) []byte {
	return append(append(append(*e, `,"`...), name...), `":`...)
}

func (e *encoder) putString(name, value string) { *e = appendString(e.startMember(name), value) }

func (e *encoder) putInt(name string, value int) {
	*e = strconv.AppendInt(e.startMember(name), int64(value), 10)
}

func (e *encoder) putUint(name string, value uint64) {
	*e = strconv.AppendUint(e.startMember(name), value, 10)
}

func (e *encoder) putBool(name string, value bool) {
	*e = strconv.AppendBool(e.startMember(name), value)
}

func (e *encoder) putSeconds(name string, value time.Duration) {
	*e = appendSeconds(e.startMember(name), value)
}

func (e *encoder) putValue(name string, value any) { *e = appendValue(e.startMember(name), value) }

func (e *encoder) putCommand(r *Record) {
	e.putUint("epoch", r.Epoch)
	e.putString("plan", r.Plan)
	if r.Probe {
		e.putBool("probe", true)
	}
	if r.Dead {
		e.putBool("dead", true)
	}
}

func (e *encoder) putAnswer(switches []SwitchPosition) {
	buffer := append(e.startMember("switches"), '{')
	for i, entry := range switches {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendString(append(appendString(buffer, entry.Switch), ':'), string(entry.Position))
	}
	*e = append(buffer, '}')
}

// appendSeconds writes the exact decimal value, so that reading it back gives the same Duration.
func appendSeconds(buffer []byte, value time.Duration) []byte {
	if value < 0 {
		buffer, value = append(buffer, '-'), -value
	}
	buffer = strconv.AppendInt(buffer, int64(value/time.Second), 10)
	if fraction := value % time.Second; fraction != 0 {
		// The added second pads the fraction to nine digits; its leading 1 becomes the point.
		pointIndex := len(buffer)
		buffer = strconv.AppendInt(buffer, int64(time.Second+fraction), 10)
		buffer[pointIndex] = '.'
		buffer = bytes.TrimRight(buffer, "0")
	}
	return buffer
}

func appendString(buffer []byte, value string) []byte {
	for i := range len(value) {
		if c := value[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return appendValue(buffer, value)
		}
	}
	return append(append(append(buffer, '"'), value...), '"')
}

func appendValue(buffer []byte, value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // only strings, integers and slices of them are passed
	}
	return append(buffer, encoded...)
}
