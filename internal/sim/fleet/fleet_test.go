package fleet

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/switchio"
)

// Two substations: s1 -cb1- a1 -sw- a2 -tie- b1 -cb2- s2. The tie belongs to the second feeder.
const testNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "s1", "kv": 12.47}, {"id": "t2", "bus": "s2", "kv": 12.47}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1", "kw": 1000}, {"id": "a2", "kw": 1000}, {"id": "b1", "kw": 1000}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1"}, {"id": "sw", "from": "a1", "to": "a2"},
  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b1"}, {"id": "tie", "from": "b1", "to": "a2", "normally_open": true}]}`

const (
	firstBreaker grid.SwitchIndex = iota
	sectionalizer
	secondBreaker
	tie
)

var testModel = must(grid.Parse("test", []byte(testNetwork)))

func runInBothLayouts(t *testing.T, test func(*testing.T, Config)) {
	for name, packed := range map[string]bool{"process": false, "packed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newTestConfig(t, testModel, packed))
		})
	}
}

func (b *testbed) injectFault() {
	b.applyAction(driver.Action{Event: &scenario.Event{Type: scenario.Fault, Bus: "a1"}})
	b.waitForRecord(trace.TypeSwitch, "cb1")
	b.pollStatus(firstBreaker, "the trip is reported", func(s *fieldlink.Status) bool {
		return s.Cause == switchio.CauseProtection && !s.Live[grid.To]
	})
}

// checkRestoration tests the tie's line against a fault in the other feeder, isolates it, and picks up the rest.
func checkRestoration(b *testbed) {
	b.injectFault()
	if result := b.runCommand(tie, true).Result; result != fieldlink.ResultLineTestFailed {
		b.t.Fatalf("the close toward the fault has result %v, expected a failed line test", result)
	}
	b.waitForRecord(trace.TypeLineTestFailed, "tie")
	b.runCommand(sectionalizer, false)
	b.runCommand(tie, true)
	b.pollStatus(tie, "the tie senses a live `to` side and 46 A", func(s *fieldlink.Status) bool {
		return s.Live[grid.To] && s.CurrentA == 46
	})
	opened, closed := b.waitForRecord(trace.TypeSwitch, "sw"), b.waitForRecord(trace.TypeSwitch, "tie")
	if closed.Plan != "7" || closed.CommandT <= opened.T || closed.T-closed.CommandT < 50*time.Millisecond {
		b.t.Fatalf("the open is %+v and the close is %+v, expected plan 7 to start after the open and to take close_ms", opened, closed)
	}
}

func TestRestorationAcrossTie(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, config Config) {
		b := startTestbed(t, config)
		checkRestoration(b)
		processes := b.fleets[0].listControllerProcesses()
		if reportCount, err := b.fleets[0].Stop(); err != nil || reportCount < 3 {
			t.Fatalf("Stop returned %d reports and error %v, expected at least 3 and none", reportCount, err)
		}
		if err := syscall.Kill(processes[0].pid, 0); err == nil {
			t.Fatal("a controller process exists after Stop")
		}
	})
}

func TestRestorationAcrossHosts(t *testing.T) {
	// The first host's port is free on both loopback addresses.
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	var configs []Config
	for index := range 2 {
		config := newTestConfig(t, testModel, false)
		config.HostIndex, config.Token = index, "secret"
		config.Hosts = []Host{
			{Address: netip.MustParseAddr("127.0.0.2"), BasePort: port, Substations: []grid.SubstationIndex{0}},
			{Address: netip.MustParseAddr("127.0.0.3"), BasePort: port, Substations: []grid.SubstationIndex{1}},
		}
		configs = append(configs, config)
	}
	checkRestoration(startTestbed(t, configs...))
}

func TestControllerRestartsWithEachDisk(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, config Config) {
		event := scenario.Event{Type: scenario.ControllerKill, Switches: []string{"sw"}, Disk: scenario.DiskOld}
		config.Scenario.Events = []scenario.Event{event}
		b := startTestbed(t, config)
		for disk, keepsEpoch := range map[string]bool{scenario.DiskKept: true, scenario.DiskOld: false, scenario.DiskEmpty: false, scenario.DiskCorrupt: false} {
			before := b.runCommand(sectionalizer, false)
			action := driver.Action{Event: &event, Switches: []grid.SwitchIndex{sectionalizer}}
			b.applyAction(action)
			action.End, action.Disks = true, []string{disk}
			b.applyAction(action)
			after := b.pollStatus(sectionalizer, "the controller reboots", func(s *fieldlink.Status) bool { return s.Boot != before.Boot })
			if (after.Epoch == before.Epoch) != keepsEpoch || after.BootNumber <= before.BootNumber || after.Closed {
				t.Errorf("disk %s: status is %v after %v, expected an open switch, a higher reading, and keepsEpoch %v", disk, after, before, keepsEpoch)
			}
		}
	})
}

func TestPausedControllerReportsNothingStale(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, config Config) {
		b := startTestbed(t, config)
		action := driver.Action{Event: &scenario.Event{Type: scenario.ControllerPause}, Switches: []grid.SwitchIndex{sectionalizer}}
		b.applyAction(action)
		b.injectFault()
		before := b.getStatus(sectionalizer)
		if !before.Live[grid.From] {
			t.Fatalf("the paused controller reported the outage: %v", before)
		}
		b.sendDownlink(b.endpoint, sectionalizer, &fieldlink.Downlink{Poll: true})
		action.End = true
		b.applyAction(action)
		after := b.pollStatus(sectionalizer, "the controller resumes", func(s *fieldlink.Status) bool { return s.Time != before.Time })
		if after.Live[grid.From] || after.Boot != before.Boot {
			t.Fatalf("status after the pause is %v, expected a dead switch and boot %d", after, before.Boot)
		}
	})
}

func TestPersistentFleetResumes(t *testing.T) {
	config := newTestConfig(t, testModel, true)
	config.Persistent = true
	b := startTestbed(t, config)
	b.injectFault()
	before, path := b.getStatus(firstBreaker), b.fleets[0].snapshot.path
	must(b.fleets[0].Stop())
	stopped := must(os.ReadFile(path))

	b = startTestbed(t, config)
	if after := b.getStatus(firstBreaker); after.Cabinet != before.Cabinet || after.Sequence != before.Sequence ||
		after.LossCounts != before.LossCounts || after.BootNumber <= before.BootNumber {
		t.Fatalf("status is %v after %v, expected the same cabinet and event, and a later boot", after, before)
	}
	running := must(os.ReadFile(path))
	must(b.fleets[0].Stop())
	saved := &b.fleets[0].snapshot.current
	if events := saved.Cabinets["cb1"].Events; !slices.Equal(events, b.fleets[0].saved.Cabinets["cb1"].Events) ||
		!slices.ContainsFunc(events, func(e switchio.Event) bool { return e.Passage == switchio.Forward }) {
		t.Fatalf("the resumed breaker retains the events %v, expected those of its trip", events)
	}

	for name, content := range map[string]string{
		"the launcher was killed":      string(running),
		"the machine was restarted":    strings.Replace(string(stopped), saved.BootID, "earlier", 1),
		"a voltage was not sensed yet": strings.ReplaceAll(string(stopped), "[true,false]", "[true,true]"),
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		b = startTestbed(t, config)
		if after := b.getStatus(firstBreaker); after.Cabinet == before.Cabinet || after.Closed || after.Cause != switchio.CauseProtection {
			t.Fatalf("%s: status is %v after %v, expected a new cabinet id and a tripped switch", name, after, before)
		}
		if result := b.runCommand(firstBreaker, true).Result; result != fieldlink.ResultLineTestFailed {
			t.Fatalf("%s: the close has result %v, expected the saved fault to fail its line test", name, result)
		}
		must(b.fleets[0].Stop())
	}
}

func TestDeadProcessFailsRun(t *testing.T) {
	f := startTestbed(t, newTestConfig(t, testModel, false)).fleets[0]
	if err := must(os.FindProcess(f.feeders[0].pid)).Kill(); err != nil {
		t.Fatal(err)
	}
	if err := <-f.Failed(); !strings.Contains(err.Error(), `feeder "f1" ended by signal: killed`) {
		t.Fatalf("failure is %q, expected it to name the feeder and the signal", err)
	}
}

func TestCapacityRefusalNamesLimit(t *testing.T) {
	resources := []resource{{"pid_max (32768)", 30000, threadsPerProcess}}
	if err := checkCapacity(1700, resources); err != nil {
		t.Fatal(err)
	}
	if err := checkCapacity(25500, resources); err == nil || !strings.Contains(err.Error(), "pid_max (32768) leaves room for 6000") {
		t.Fatalf("error is %v, expected it to name the limit and the capacity", err)
	}
}
