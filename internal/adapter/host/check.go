package host

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"fenmark.example/fenmark/internal/adapter"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/master"
	"fenmark.example/fenmark/internal/util/posix"
)

const checkPollCount = 20

// ErrUnfit means that CheckDevice has listed a problem.
var ErrUnfit = errors.New("the adapter would report this device as unknown")

// survey is what the polls of CheckDevice returned.
type survey struct {
	values     pointmap.Values
	roundTrips []time.Duration
	// indications is the union over all responses.
	indications application.Indications
	// events holds the first fragment of those in the device's buffer.
	events        []application.Value
	hasReadEvents bool
	// isEventReadRefused means that the device lacks an object that the adapter would request.
	isEventReadRefused bool
}

// CheckDevice reads a device's static values, and prints each mapped point, the delay and what is missing.
// It leaves the device's events in its buffer, and sends a control only with testsSelectTimeout.
func CheckDevice(
	output io.Writer, dial Dialer, points *pointmap.Map, senseTime time.Duration, testsSelectTimeout bool,
) error {
	connection, err := dial()
	if err != nil {
		return err
	}
	defer connection.Close()
	session := startCheckSession(connection, points)
	defer close(session.done)
	if testsSelectTimeout {
		if err := checkSelectTimeout(output, session); err != nil {
			return err
		}
	}
	s, err := surveyDevice(session)
	if err != nil {
		return err
	}
	problems := printPoints(output, points, s.values)
	if points.GetPosition(s.values) == pointmap.Undetermined {
		problems = append(problems, "the inputs show no definite position")
	}
	for _, name := range []pointmap.SignalName{pointmap.FromVoltage, pointmap.ToVoltage} {
		if points.HasSignal(name) && points.GetCommonState(name, s.values) == pointmap.Undetermined {
			problems = append(problems, fmt.Sprintf("%s is neither on nor off in all phases", name))
		}
	}
	for _, name := range pointmap.EventSignals {
		if slices.ContainsFunc(s.events, func(event application.Value) bool {
			return !event.HasTime && slices.Contains(points.Signals[name].Points, event.Point)
		}) {
			problems = append(problems, fmt.Sprintf("%s: an event has no time; set request_times in the map, or a variation with time",
				name))
		}
	}
	if points.RequestsTimes && s.isEventReadRefused {
		problems = append(problems, "the device refuses the read of request_times; set a variation with time instead")
	}
	if s.indications&application.ConfigurationCorrupt != 0 {
		problems = append(problems, "the device reports a corrupt configuration")
	}
	slices.Sort(s.roundTrips)
	median, longest := s.roundTrips[checkPollCount/2], s.roundTrips[checkPollCount-1]
	leastMS := (adapter.GetMinSenseTime(points, longest) + time.Millisecond - 1).Milliseconds()
	fmt.Fprintf(output, "\nround trip of %d polls: median %v, longest %v\nsense_ms must be at least %d\n",
		checkPollCount, median.Round(time.Microsecond), longest.Round(time.Microsecond), leastMS)
	if senseTime.Milliseconds() < leastMS {
		problems = append(
			problems,
			fmt.Sprintf("--sense-ms is %d, expected at least %d", senseTime.Milliseconds(), leastMS),
		)
	}
	if s.indications&application.DeviceTrouble != 0 {
		fmt.Fprintln(output, "the device reports trouble; see its manual")
	}
	if gaps := points.ListControlGaps(); gaps != nil {
		fmt.Fprintf(output, "monitored only, since the map lacks: %s\n", strings.Join(gaps, ", "))
	}
	if points.LacksSequenceInput() {
		fmt.Fprintf(output, "with no input %q, the open switch counts as about to reclose until it is locked out\n",
			pointmap.InSequence)
	}
	for _, problem := range problems {
		fmt.Fprintln(output, "PROBLEM", problem)
	}
	if problems != nil {
		return ErrUnfit
	}
	return nil
}

func printPoints(output io.Writer, points *pointmap.Map, values pointmap.Values) (problems []string) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "INPUT\tPOINT\tVALUE\tMEANING\tQUALITY")
	for _, name := range pointmap.SignalNames {
		signal := points.Signals[name]
		for _, point := range signal.Points {
			value, isPresent := values[point]
			if !isPresent {
				fmt.Fprintf(table, "%s\t%v\t-\t-\tmissing\n", name, point)
				problems = append(problems, fmt.Sprintf("%s: class 0 lacks %v", name, point))
				continue
			}
			meaning, defects := signal.ClassifyValue(value).String(), strings.Join(value.ListDefects(), ", ")
			if name == pointmap.Current {
				meaning = fmt.Sprintf("%.1f A", signal.GetMagnitude(value))
			}
			fmt.Fprintf(table, "%s\t%v\t%.7g\t%s\t%s\n", name, point, value.Number, meaning, cmp.Or(defects, "good"))
			if defects != "" {
				problems = append(problems, fmt.Sprintf("%s: %v is %s", name, point, defects))
			}
		}
	}
	return problems
}

// checkSession is a master that confirms no event. Closing done ends its reader.
type checkSession struct {
	*master.Master
	connection io.ReadWriter
	points     *pointmap.Map
	chunks     chan []byte
	failed     chan error
	done       chan struct{}
	timer      *time.Timer
}

// startCheckSession returns a session with one request outstanding.
func startCheckSession(connection io.ReadWriter, points *pointmap.Map) *checkSession {
	s := &checkSession{
		master.New(master.Config{
			MasterAddress: points.MasterAddress, OutstationAddress: points.OutstationAddress,
			ResponseTimeout: adapter.ResponseTimeout, KeepsEvents: true,
		}),
		connection, points, make(chan []byte), make(chan error, 1), make(chan struct{}), time.NewTimer(0),
	}
	go func() {
		s.failed <- readStream(connection, func(data []byte) {
			select {
			case s.chunks <- data:
			case <-s.done:
			}
		})
	}()
	// A device answers no read while it waits for the confirmation of an unsolicited response.
	s.SendRequest(posix.ReadClock(), application.DisableUnsolicited, application.EncodeClasses(1, 2, 3))
	return s
}

// awaitResponses sends the master's output, and returns the responses, if any, that the next input completes.
func (s *checkSession) awaitResponses() ([]master.Response, error) {
	if _, err := s.connection.Write(s.TakeOutput()); err != nil {
		return nil, err
	}
	posix.ResetTimer(s.timer, s.NextDeadline())
	select {
	case err := <-s.failed:
		return nil, fmt.Errorf("the link to the device ended: %w", err)
	case <-s.timer.C:
		if err := s.CheckTimeout(posix.ReadClock()); err != nil {
			return nil, fmt.Errorf("%w; check master_address (%d) and outstation_address (%d)",
				err, s.points.MasterAddress, s.points.OutstationAddress)
		}
		return nil, nil
	case data := <-s.chunks:
		return s.Receive(posix.ReadClock(), data), nil
	}
}

func surveyDevice(m *checkSession) (*survey, error) {
	s := &survey{values: pointmap.Values{}}
	for !s.hasReadEvents {
		if m.IsIdle() && len(s.roundTrips) == checkPollCount { // An event that cannot be parsed would block every poll.
			m.SendRequest(posix.ReadClock(), application.Read, m.points.EncodeEventRead())
		} else if m.IsIdle() {
			m.SendRequest(posix.ReadClock(), application.Read, application.EncodeClasses(0))
		}
		responses, err := m.awaitResponses()
		if err := cmp.Or(err, s.addResponses(responses)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *survey) addResponses(responses []master.Response) error {
	for _, response := range responses {
		if response.Err != nil {
			return fmt.Errorf("unreadable response: %w", response.Err)
		}
		if len(s.roundTrips) == checkPollCount && response.Request == application.Read {
			s.hasReadEvents, s.events = true, response.Values
			s.isEventReadRefused = response.Indications&application.RequestErrors != 0
			return nil
		}
		s.indications |= response.Indications
		for _, value := range response.Values {
			s.values[value.Point] = value
		}
		if response.Request == application.Read && response.IsFinal {
			s.roundTrips = append(s.roundTrips, posix.ReadClock()-response.SentAt)
		}
	}
	return nil
}
