package master

import (
	"errors"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/outstation"
)

const timeout = time.Second

var allClasses = application.EncodeClasses(1, 2, 3, 0)

type pair struct {
	*Master
	device       *outstation.Outstation
	now          time.Duration
	operateCount int
}

func newPair() *pair {
	p := &pair{Master: New(Config{MasterAddress: 1, OutstationAddress: 10, ResponseTimeout: timeout})}
	p.device = outstation.New(outstation.Config{
		Address: 10, MasterAddress: 1, SelectTimeout: time.Second, ConfirmTimeout: time.Second, MaxEventCount: 500,
		HandleControl: func(_ time.Duration, _ application.Control, isOperate bool) application.ControlStatus {
			if isOperate {
				p.operateCount++
			}
			return application.StatusSuccess
		},
	}, []application.Value{{Point: application.Point{Kind: application.Counter}, Quality: application.Online}})
	return p
}

func (p *pair) addEvents(count int) {
	for index := range count {
		p.device.SetValue(p.now, application.Value{
			Point: application.Point{Kind: application.Counter}, Number: float64(index + 1), IsEvent: true,
		})
	}
}

// deliverRequest returns the outstation's answer to the master's output.
func (p *pair) deliverRequest() []byte {
	p.device.Receive(p.now, p.TakeOutput())
	return p.device.Flush(p.now)
}

func (p *pair) exchangeRequest(function application.Function, objects []byte) (responses []Response) {
	p.SendRequest(p.now, function, objects)
	for answer := p.deliverRequest(); answer != nil; answer = p.deliverRequest() {
		responses = append(responses, p.Receive(p.now, answer)...)
	}
	return responses
}

func TestEventsOfSeveralFragmentsArriveOnceAndInOrder(t *testing.T) {
	p := newPair()
	p.addEvents(510)
	responses := p.exchangeRequest(application.Read, allClasses)
	expected := 11.0
	for _, response := range responses {
		for _, value := range response.Values {
			if value.IsEvent && value.Number == expected {
				expected++
			}
		}
	}
	if len(responses) < 2 || expected != 511 || responses[0].Indications&application.EventOverflow == 0 || !p.IsIdle() {
		t.Fatalf(
			"%d fragments ended before event %v, with indications %#x",
			len(responses),
			expected,
			responses[0].Indications,
		)
	}
	if again := p.exchangeRequest(application.Read, allClasses)[0]; len(again.Values) != 1 ||
		again.Indications != application.DeviceRestart {
		t.Fatalf("the next poll got %+v, expected only the static value", again)
	}
}

func TestDelayedResponseNeverPassesForANewerOne(t *testing.T) {
	for delayedCount := 1; delayedCount <= 40; delayedCount++ {
		p := newPair()
		var delayed [][]byte
		for range delayedCount {
			p.SendRequest(p.now, application.Read, allClasses)
			delayed = append(delayed, p.deliverRequest())
			if p.now += timeout; !errors.Is(p.CheckTimeout(p.now), ErrTimeout) {
				t.Fatal("expected a timeout")
			}
		}
		for index, answer := range delayed {
			if p.IsIdle() {
				p.SendRequest(p.now, application.Read, allClasses)
			}
			for _, response := range p.Receive(p.now, answer) {
				if response.SentAt > time.Duration(index)*timeout {
					t.Fatalf("answer %d of %d has SentAt %v", index, delayedCount, response.SentAt)
				}
			}
		}
	}
}

func TestRepeatedUnsolicitedResponseIsConfirmedAndDropped(t *testing.T) {
	p := newPair()
	p.exchangeRequest(application.EnableUnsolicited, application.EncodeClasses(1, 2, 3))
	p.addEvents(1)
	unsolicited := p.device.Flush(0)
	first := p.Receive(0, unsolicited)
	p.TakeOutput()
	if second := p.Receive(0, unsolicited); len(first) != 1 || len(first[0].Values) != 1 || second != nil {
		t.Fatalf("got %+v, then %+v", first, second)
	}
	if values := p.exchangeRequest(application.Read, application.EncodeClasses(1))[0].Values; values != nil {
		t.Fatalf("the outstation kept %+v", values)
	}
}

func TestOperateNeedsAnImmediateAndTimelySelect(t *testing.T) {
	control := application.EncodeControl(application.Control{Code: application.PulseClose, Count: 1})
	for expected, interpose := range map[application.ControlStatus]func(*pair){
		application.StatusSuccess:  func(*pair) {},
		application.StatusTimeout:  func(p *pair) { p.now += 1001 * time.Millisecond },
		application.StatusNoSelect: func(p *pair) { p.exchangeRequest(application.Read, allClasses) },
	} {
		p := newPair()
		p.exchangeRequest(application.Select, control)
		interpose(p)
		status := p.exchangeRequest(application.Operate, control)[0].Controls[0].Status
		if status != expected || (p.operateCount == 1) != (expected == application.StatusSuccess) {
			t.Errorf("status %d after %d operations, expected status %d", status, p.operateCount, expected)
		}
	}
}

func TestRepeatedReadConfirmsNoUnseenEvent(t *testing.T) {
	p := newPair()
	var delayed []byte
	for eventCount := range 2 {
		p.addEvents(eventCount + 1)
		p.SendRequest(p.now, application.Read, allClasses)
		delayed = append(delayed, p.deliverRequest()...)
		if eventCount == 0 {
			p.now += timeout
			_ = p.CheckTimeout(p.now)
		}
	}
	responses := p.Receive(p.now, delayed)
	p.deliverRequest()
	for _, response := range append(responses, p.exchangeRequest(application.Read, allClasses)...) {
		for _, value := range response.Values {
			if value.IsEvent && value.Number == 2 {
				return
			}
		}
	}
	t.Fatal("the second event never arrived")
}
