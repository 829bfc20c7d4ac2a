package radio

import (
	"math"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/schedule"
)

var (
	replica       = fieldlink.ReplicaAddress(0)
	first, second = fieldlink.ControllerAddress(0), fieldlink.ControllerAddress(1)
	remote        = fieldlink.ControllerAddress(2) // in another substation
	testModel     = &grid.Model{SwitchByID: map[string]grid.SwitchIndex{"first": 0}}
	idealRadio    = scenario.Radio{CollectorKbitS: 256}
)

func newRadio(settings scenario.Radio) *Radio {
	return New(Config{Settings: settings, Substations: []grid.SubstationIndex{0, 0, 1}, SubstationCount: 2, Seed: 1})
}

// newDatagram returns 100 bytes, which take 16 ms to leave a controller and 4 ms to pass a collector.
func newDatagram(from, to fieldlink.Address) []byte {
	return append([]byte{2, 1, byte(from), byte(to)}, make([]byte, 96)...)
}

// listArrivals empties the radio, and returns the arrival times relative to start.
func listArrivals(r *Radio, start time.Duration) (arrivals []time.Duration) {
	for now := r.NextDeadline(); now != schedule.Never; now = r.NextDeadline() {
		for range r.Flush(now) {
			arrivals = append(arrivals, now-start)
		}
	}
	return arrivals
}

func expectNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > 0.06 {
		t.Errorf("%s is %g, expected %g", name, actual, expected)
	}
}

func TestDistributionsMatchSettings(t *testing.T) {
	const sendCount = 100000
	settings := scenario.Default().Radio
	for _, link := range []struct {
		from, to      fieldlink.Address
		delay         scenario.Delay
		serialization time.Duration
	}{
		{first, replica, settings.UplinkMS, 20 * time.Millisecond},
		{replica, first, settings.UplinkMS, 4 * time.Millisecond},
		{first, remote, settings.PeerMS, 16 * time.Millisecond},
	} {
		r := newRadio(settings)
		var delays []time.Duration
		lostCount, duplicateCount := 0.0, 0.0
		for index := range sendCount {
			now := time.Duration(index) * time.Minute
			r.Send(now, newDatagram(link.from, link.to))
			arrivals := listArrivals(r, now+link.serialization)
			delays = append(delays, arrivals...)
			switch len(arrivals) {
			case 0:
				lostCount++
			case 2:
				duplicateCount++
			}
		}
		slices.Sort(delays)
		expectNear(t, "median", delays[len(delays)/2].Seconds()*1000, link.delay.Median)
		expectNear(t, "p99", delays[len(delays)*99/100].Seconds()*1000, link.delay.P99)
		expectNear(t, "loss", lostCount/sendCount, settings.Loss)
		expectNear(t, "duplication", duplicateCount/(sendCount-lostCount), settings.Duplicate)
	}
}

func TestQueuesHoldOneSecond(t *testing.T) {
	for name, c := range map[string]struct {
		links    [][2]fieldlink.Address
		expected int
	}{
		"one controller, uplink and peers": {[][2]fieldlink.Address{{first, replica}, {first, second}}, 62},
		"one collector":                    {[][2]fieldlink.Address{{replica, first}, {replica, second}}, 250},
		"two collectors":                   {[][2]fieldlink.Address{{replica, first}, {replica, remote}}, 500},
		"two directions":                   {[][2]fieldlink.Address{{replica, first}, {first, replica}}, 312},
	} {
		r := newRadio(idealRadio)
		for index := range 2000 {
			r.Send(0, newDatagram(c.links[index%2][0], c.links[index%2][1]))
		}
		if count := len(listArrivals(r, 0)); count != c.expected {
			t.Errorf("%s: %d datagrams arrived, expected %d", name, count, c.expected)
		}
	}
}

func TestFailuresAffectTheirLinks(t *testing.T) {
	links := [][2]fieldlink.Address{{first, replica}, {replica, first}, {first, second}, {second, first}, {second, replica}}
	for _, c := range []struct {
		event scenario.Event
		// expected holds, for each link, the whole seconds of every arrival.
		expected [][]int
	}{
		{scenario.Event{Type: scenario.RadioDown}, [][]int{{}, {}, {}, {}, {0}}},
		{scenario.Event{Type: scenario.UplinkDown, Direction: scenario.DirectionBoth}, [][]int{{}, {}, {0}, {0}, {0}}},
		{scenario.Event{Type: scenario.UplinkDown, Direction: scenario.DirectionUp}, [][]int{{}, {0}, {0}, {0}, {0}}},
		{scenario.Event{Type: scenario.RadioDelay, Direction: scenario.DirectionDown, DelayS: 3}, [][]int{{0}, {3}, {0}, {0}, {0}}},
		{scenario.Event{Type: scenario.RadioReplay, DelayS: 5}, [][]int{{0, 5}, {0, 5}, {0, 5}, {0, 5}, {0}}},
	} {
		c.event.Switches = []string{"first"}
		for index, link := range links {
			r := newRadio(idealRadio)
			r.BeginEvent(testModel, &c.event)
			r.BeginEvent(testModel, &c.event)
			r.EndEvent(testModel, &c.event)
			r.Send(0, newDatagram(link[0], link[1]))
			r.EndEvent(testModel, &c.event)
			var actual []int
			for _, arrival := range listArrivals(r, 0) {
				actual = append(actual, int(arrival.Seconds()))
			}
			if !slices.Equal(actual, c.expected[index]) {
				t.Errorf("%s %s, link %v: arrivals are %v, expected %v", c.event.Type, c.event.Direction, link, actual, c.expected[index])
			}
			if r.Send(time.Hour, newDatagram(link[0], link[1])); len(listArrivals(r, 0)) != 1 {
				t.Errorf("%s, link %v: the failure outlasts its last hold", c.event.Type, link)
			}
		}
	}
}

func TestOutageDropsDatagramInFlight(t *testing.T) {
	r := newRadio(idealRadio)
	r.Send(0, newDatagram(replica, first))
	r.BeginEvent(testModel, &scenario.Event{Type: scenario.RadioDown, Switches: []string{"first"}})
	if arrivals := listArrivals(r, 0); len(arrivals) > 0 || r.GetCounters().Outage != 1 {
		t.Fatalf("arrivals are %v and counters %+v, expected one drop by the outage", arrivals, r.GetCounters())
	}
}

func TestUnknownLinksAreDropped(t *testing.T) {
	r := newRadio(idealRadio)
	for _, data := range [][]byte{nil, newDatagram(replica, replica), newDatagram(first, remote+1), newDatagram(remote+1, replica)} {
		r.Send(0, data)
	}
	if counters := r.GetCounters(); counters.Malformed != 4 || r.NextDeadline() != schedule.Never {
		t.Fatalf("counters are %+v, expected 4 malformed datagrams and none in flight", counters)
	}
}

func TestReportsCountOncePerEvent(t *testing.T) {
	endpoint, err := fieldlink.NewControllerEndpoint(first, fieldlink.NewKeyring(make([]byte, 32)).ControllerKey(first))
	if err != nil {
		t.Fatal(err)
	}
	r := newRadio(idealRadio)
	event := &fieldlink.Report{Status: fieldlink.Status{Cabinet: 1, Boot: 1, Sequence: 2}, Flags: fieldlink.GroupState}
	for _, status := range []*fieldlink.Report{{}, event, event, {Status: event.Status, Flags: fieldlink.FlagSag}} {
		r.Send(0, endpoint.SealReport(replica, status).Data)
	}
	if r.ReportCount() != 2 {
		t.Fatalf("report count is %d, expected 2", r.ReportCount())
	}
}

func TestSlowReportHasOnlyTheDrawnDelayOfItsFirstCopy(t *testing.T) {
	endpoint, err := fieldlink.NewControllerEndpoint(first, fieldlink.NewKeyring(make([]byte, 32)).ControllerKey(first))
	if err != nil {
		t.Fatal(err)
	}
	event := &fieldlink.Report{Status: fieldlink.Status{Cabinet: 1, Boot: 1, Sequence: 2}, Flags: fieldlink.GroupState}
	for delayMS, expectedCount := range map[float64]int{400: 0, 2000: 1} {
		// The collector takes over 0.2 s for each datagram.
		r := newRadio(scenario.Radio{UplinkMS: scenario.Delay{Median: delayMS, P99: delayMS}, CollectorKbitS: 2})
		for _, report := range []*fieldlink.Report{{}, event, event} {
			r.Send(3*time.Second, endpoint.SealReport(replica, report).Data)
		}
		r.Flush(4 * time.Second)
		expected := SlowReport{SentAt: 2 * time.Second, RecordedAt: 3 * time.Second, Delay: 2 * time.Second}
		actual := r.ListSlowReports(4*time.Second, time.Second)
		if !slices.Equal(actual, slices.Repeat([]SlowReport{expected}, expectedCount)) {
			t.Errorf("delay of %g ms: slow reports = %+v, expected %d of %+v", delayMS, actual, expectedCount, expected)
		}
	}
}

func TestSubstationHasItsOwnRadio(t *testing.T) {
	slow := scenario.Radio{UplinkMS: scenario.Delay{Median: 500, P99: 500}, CollectorKbitS: 16}
	for _, c := range []struct {
		from, to fieldlink.Address
		expected []time.Duration
	}{
		{first, replica, []time.Duration{20 * time.Millisecond}},
		{remote, replica, []time.Duration{580 * time.Millisecond}},
		{replica, remote, []time.Duration{564 * time.Millisecond}},
		{first, second, []time.Duration{16 * time.Millisecond}},
		{first, remote, nil},
		{remote, first, nil},
	} {
		config := newRadio(idealRadio).config
		config.Overrides = map[grid.SubstationIndex]SubstationSettings{1: {Radio: slow}}
		r := New(config)
		r.Send(0, newDatagram(c.from, c.to))
		if actual := listArrivals(r, 0); !slices.Equal(actual, c.expected) {
			t.Errorf("from %v to %v: arrivals are %v, expected %v", c.from, c.to, actual, c.expected)
		}
	}
}
