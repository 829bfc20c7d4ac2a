package console_test

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
)

// startLine starts the line: sub cba a1 sa2 a2 sa3 a3 tab b1 cbb sub. tieFields are further JSON fields of the tie tab.
func startLine(t *testing.T, tieFields string) *utility {
	t.Helper()
	return startUtility(t, buildLine(t, tieFields))
}

func buildLine(t *testing.T, tieFields string) *grid.Network {
	t.Helper()
	model, err := grid.Parse("line", []byte(`{"format": "fenmark-network/1", "name": "line", "sources": [{"id": "t", "bus": "sub", "kv": 12.47}],
		"feeders": [{"id": "fa", "breaker": "cba"}, {"id": "fb", "breaker": "cbb"}],
		"buses": [{"id": "sub"}, {"id": "a1", "kw": 100, "customers": 100}, {"id": "a2", "kw": 100, "customers": 100},
			{"id": "a3", "kw": 100, "customers": 100}, {"id": "b1", "kw": 100, "customers": 100}],
		"switches": [{"id": "cba", "kind": "breaker", "from": "sub", "to": "a1"}, {"id": "sa2", "from": "a1", "to": "a2"}, {"id": "sa3", "from": "a2", "to": "a3"},
			{"id": "cbb", "kind": "breaker", "from": "sub", "to": "b1"}, {"id": "tab", "from": "a3", "to": "b1", "normally_open": true`+tieFields+`}]}`))
	check(t, err)
	return model.Network()
}

const slowTie = `, "close_ms": 4000`

func expectNoText(t *testing.T, output, forbidden string) {
	t.Helper()
	if strings.Contains(output, forbidden) {
		t.Errorf("the output has %q:\n%s", forbidden, output)
	}
}

func TestTagPlacedDuringACloseIsNotCalledDead(t *testing.T) {
	u := startLine(t, slowTie)
	u.injectFault("a2")
	u.waitForOutput(`commanded closed`, "switches", "--switch", "tab")
	expectNoText(t, u.runCommand("tags", "place", "--bus", "a3", "--dry-run"), "is dead")
	expectMatch(t, u.runCommand("tags", "place", "--bus", "a3"), `^tag \d+ is confirmed\nwarning: Segment a3 is LIVE`)
	expectMatch(t, u.runCommand("tags", "place", "--bus", "a2"), `^tag \d+ is confirmed\nSegment a2 is dead.\n$`)
}

func TestAbortNamesTheCloseThatItCannotStop(t *testing.T) {
	u := startLine(t, slowTie)
	u.injectFault("a2")
	plan := u.waitForOutput(`(?m)^(\d+) .*tab closed \(released\)`, "plans")[1]
	output := u.runCommand("plans", "abort", plan)
	expectMatch(t, output, `may still complete: .*close tab.*may still energize \d+ customers on fa \([^)]*a3\)`)
	expectNoText(t, output, "a3) out of supply")
}

func TestUnobservedSegmentUnderATagIsUnknown(t *testing.T) {
	u := startLine(t, "")
	u.runCommand("switches", "open", "sa3")
	u.waitForOutput(`a3 .* held`, "outages")
	expectMatch(t, u.runCommand("tags", "place", "--bus", "a3"), "Segment a3 is dead")
	u.injectEvent(`{"at_s": 0, "type": "radio_down", "switches": ["sa3", "tab"]}`)
	u.waitForOutput(`voltage of segment a3 under tag \d+ is unknown`, "tags")
	u.waitForOutput(`only last known to be dead`, "outages")
	u.waitForOutput(`high +tagged_unknown`, "alarms")
	listed, err := u.client.ListTags(t.Context(), &fenmarkv1.ListTagsRequest{})
	check(t, err)
	feeder, err := u.client.GetFeeder(t.Context(), &fenmarkv1.GetFeederRequest{Feeder: "fa"})
	check(t, err)
	for _, tag := range []*fenmarkv1.Tag{listed.Tags[0], feeder.Tags[0]} {
		if !tag.Confirmed || !tag.Live || !tag.SupplyUnknown {
			t.Errorf("the tag is %v, expected confirmed, live and supply_unknown", tag)
		}
	}
}

func TestAdviceToCloseByHandNamesTheOpensThatComeFirst(t *testing.T) {
	u := startLine(t, `, "remote": false`)
	u.injectFault("a1")
	u.waitForOutput(`sa2 +open`, "switches")
	u.placeTag("a2", "crew 7")
	for _, command := range []string{"outages", "alarms"} {
		output := u.waitForOutput(`(?s).*Do NOT close tab yet: it would energize tagged segment a2.*fenmark switches open sa3.*`, command)[0]
		expectNoText(t, output, "mark tab closed")
	}
	expectMatch(t, u.runCommand("switches", "mark", "tab", "closed", "--dry-run"), "warning: DANGER: that includes tagged segment a2")
	u.runCommand("switches", "open", "sa3")
	for _, command := range []string{"outages", "alarms"} {
		u.waitForOutput(`Closing tab passes the check.*fenmark switches mark tab closed`, command)
	}
}

func TestAdviceToCloseByHandChecksTheLimits(t *testing.T) {
	u := startLine(t, `, "remote": false, "rating_a": 1`)
	u.injectFault("a2")
	for _, command := range []string{"outages", "alarms"} {
		expectNoText(t, u.waitForOutput(`(?s).*Do NOT close tab by hand: switch tab.*`, command)[0], "mark tab closed")
	}
}

func TestAlarmPassesOnNoAdmissionFromBeforeAForecast(t *testing.T) {
	u := startLine(t, `, "remote": false, "rating_a": 15`)
	u.injectFault("a2")
	u.waitForOutput(`Closing tab passes the check`, "alarms")
	var written fenmarkv1.WriteResponse
	check(t, protojson.Unmarshal([]byte(u.runCommand("forecast", "0s=5", "--json")), &written))
	var overview fenmarkv1.Overview
	clustertest.WaitUntil(t, "the alarms cover the forecast", func() bool {
		check(t, protojson.Unmarshal([]byte(u.runCommand("alarms", "--json")), &overview))
		return overview.Version >= written.Version
	})
	expectNoText(t, overview.String(), "passes the check")
}

func TestHealthySegmentBehindATaggedSwitchIsNotSentForRepair(t *testing.T) {
	u := startLine(t, "")
	u.runCommand("tags", "place", "--switch", "sa2")
	u.injectFault("a2")
	u.waitForOutput(`sa3 +open`, "switches")
	u.waitForOutput(`a1 .* inseparable +joined to the fault in a2 by sa2.*\n.*fenmark tags release`, "outages")
}

func TestEveryWritePrintsItsEffect(t *testing.T) {
	u := startLine(t, "")
	for command, expected := range map[string]string{
		"mode disabled --feeder fb":       "mode of feeder fb to disabled",
		"forecast 0s=0.5 1h=0.9":          "2 steps, from 0.5 to 0.9",
		"closing stop":                    "No automatic close is released",
		"switches mark sa2 indicator-bad": "indicator of sa2",
		"outages return-to-normal fa":     "feeder fa",
		"tags place --switch sa3":         "No command moves switch sa3",
	} {
		expectMatch(t, u.runCommand(strings.Fields(command)...), expected)
	}
	for _, flag := range []string{"--feeder", "--substation"} {
		command := u.buildCommand("mode", "disabled", flag, "")
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 2 {
			t.Errorf("an empty %s gives exit status %d, expected 2: %s", flag, command.ProcessState.ExitCode(), output)
		}
	}
	expectMatch(t, u.runCommand("mode"), `system +automatic`)
}

// delayingProxy passes TCP connections on to one address. Once isDelaying is set, it holds the next request until release is closed.
type delayingProxy struct {
	isDelaying           *atomic.Bool
	release, isDelivered chan struct{}
}

func (p delayingProxy) serveConnections(listener net.Listener, address string) {
	for {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		back, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			for buffer := make([]byte, 1<<16); ; {
				count, err := back.Read(buffer)
				if _, _ = front.Write(buffer[:count]); err != nil {
					return
				}
			}
		}()
		go p.copyRequests(front, back)
	}
}

func (p delayingProxy) copyRequests(front, back net.Conn) {
	for buffer := make([]byte, 1<<16); ; {
		count, err := front.Read(buffer)
		if err != nil {
			return
		}
		// The acknowledgements of earlier responses are shorter than a request's headers.
		if count > 60 && p.isDelaying.CompareAndSwap(true, false) {
			held := bytes.NewBuffer(bytes.Clone(buffer[:count]))
			_ = front.SetReadDeadline(time.Now().Add(time.Second)) // The rest of the request, and not its cancellation.
			_, _ = held.ReadFrom(front)
			<-p.release
			_, _ = held.WriteTo(back)
			close(p.isDelivered)
			return
		}
		_, _ = back.Write(buffer[:count])
	}
}

// sendDelayedWrite delays the first attempt of send, requires a refusal of the retry, releases tag, and then delivers that first attempt.
func (u *utility) sendDelayedWrite(tag string, send func(*client.Client) error) {
	t := u.T
	profile, err := client.LoadProfile(u.profile)
	check(t, err)
	proxy := delayingProxy{new(atomic.Bool), make(chan struct{}), make(chan struct{})}
	for index, address := range profile.Replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		defer listener.Close()
		profile.Replicas[index] = listener.Addr().String()
		go proxy.serveConnections(listener, address)
	}
	delayed, err := client.New(profile)
	check(t, err)
	defer delayed.Close()
	_, err = delayed.ListTags(t.Context(), &fenmarkv1.ListTagsRequest{}) // This connects to the leader.
	check(t, err)

	proxy.isDelaying.Store(true)
	err = send(delayed)
	if client.GetRefusal(err).GetCode() != fenmarkv1.Refusal_CODE_UNSAFE {
		t.Fatalf("the error is %v, expected a refusal as unsafe", err)
	}
	u.runCommand("tags", "release", tag)
	close(proxy.release)
	select {
	case <-proxy.isDelivered:
	case <-time.After(clustertest.Timeout):
		t.Fatal("the proxy has delayed no request")
	}
	time.Sleep(time.Second)
}

func TestRefusedModelChangeDoesNotCommitWhenItsFirstAttemptArrives(t *testing.T) {
	u := startLine(t, "")
	tag := u.waitForOutput(`tag (\d+)`, "tags", "place", "--switch", "tab")[1]
	exported, err := u.client.GetModel(t.Context(), &fenmarkv1.GetModelRequest{})
	check(t, err)
	model, err := grid.Parse("line", exported.Network)
	check(t, err)
	network := model.Network()
	network.Switches = slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "tab" })
	u.sendDelayedWrite(tag, func(delayed *client.Client) error {
		_, err := delayed.ChangeModel(t.Context(), &fenmarkv1.ChangeModelRequest{Network: network.Marshal()})
		return err
	})
	expectMatch(t, u.runCommand("switches"), `(?m)^tab `)
}

func TestRefusedCloseDoesNotRunWhenItsFirstAttemptArrives(t *testing.T) {
	u := startLine(t, "")
	u.runCommand("switches", "open", "sa3")
	u.waitForOutput(`a3 .* held`, "outages")
	tag := u.placeTag("a3", "crew 7")
	u.sendDelayedWrite(tag, func(delayed *client.Client) error {
		_, err := delayed.OperateSwitch(t.Context(), &fenmarkv1.OperateSwitchRequest{Switch: "sa3", Position: fenmarkv1.Position_POSITION_CLOSED})
		return err
	})
	expectMatch(t, u.runCommand("plans"), `^PLAN[^\n]*\n[^\n]*sa3 open[^\n]*\n$`)
}

func TestRepairIsNotCreditedWithLoadThatItsModeKeepsDead(t *testing.T) {
	u := startLine(t, `, "remote": false`)
	u.injectFault("a1")
	u.waitForOutput(`sa2 +open`, "switches")
	u.waitForOutput(`"restoredCustomers": ?300\b`, "repairs", "--json")
	u.runCommand("mode", "supply-only", "--feeder", "fa")
	u.waitForOutput(`"restoredCustomers": ?0\b`, "repairs", "--json")
}
