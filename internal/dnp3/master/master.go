// Package master is a DNP3 master toward one outstation, as a pure state machine.
//
// It has one request outstanding, and repeats none by itself. The stream must keep its order.
package master

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/link"
)

// ErrTimeout means that a request had no complete response within Config.ResponseTimeout.
var ErrTimeout = errors.New("no response")

// Config describes one association.
type Config struct {
	MasterAddress, OutstationAddress uint16
	// ResponseTimeout applies to each fragment of a response.
	ResponseTimeout time.Duration
	// KeepsEvents confirms no fragment that has an event, so that the outstation keeps it for another master.
	KeepsEvents bool
	// StaleReadCount is how many of the first reads may get a response that was meant for an earlier master.
	StaleReadCount int
}

// Response is one fragment from the outstation.
type Response struct {
	// Request is the function that it answers, or UnsolicitedResponse.
	Request application.Function
	// SentAt precedes the outstation's handling of that request.
	SentAt      time.Duration
	IsFinal     bool
	Indications application.Indications
	application.Objects
	// IsDropped means that the objects of a read were left unconfirmed, so that the next read returns its events again.
	IsDropped bool
	// Err tells why the objects are missing. Such a fragment is not confirmed, and ends its request.
	Err error
}

// Master is not safe for concurrent use.
type Master struct {
	station         link.Station
	responseTimeout time.Duration
	keepsEvents     bool

	// The latest request.
	function         application.Function
	sequence         application.Sequence
	sentAt, deadline time.Duration
	isOutstanding    bool
	// isUnanswered stays set after a timeout, since the response may still come.
	isUnanswered bool
	// staleReadCount reads, from the present one on, may get the response to another request with their number.
	// Its confirmation would make the outstation discard the events of a later response.
	staleReadCount int
	// expectedSequence is that of the response's next fragment.
	expectedSequence application.Sequence
	expectsFirst     bool

	lastUnsolicited []byte
}

// New returns a master with no request outstanding.
func New(config Config) *Master {
	station := link.Station{IsMaster: true, LocalAddress: config.MasterAddress, RemoteAddress: config.OutstationAddress}
	return &Master{
		station: station, responseTimeout: config.ResponseTimeout, keepsEvents: config.KeepsEvents,
		staleReadCount: config.StaleReadCount,
	}
}

// IsIdle reports whether a request may be sent.
func (m *Master) IsIdle() bool { return !m.isOutstanding }

// ResetStream abandons the outstanding request, and discards all unsent and partly received bytes.
func (m *Master) ResetStream() {
	m.station.Reset()
	m.isOutstanding = false
}

// SendRequest starts a request. After one that failed, the next must be a Read.
//
// A Read that follows an unanswered Read keeps its sequence number and its Response.SentAt. So however long
// a link delays, the 4-bit number cannot wrap around and make an old response pass for a new one. Its response is dropped.
func (m *Master) SendRequest(now time.Duration, function application.Function, objects []byte) {
	if !m.isUnanswered || m.function != application.Read || function != application.Read {
		m.sequence, m.sentAt = m.sequence.Next(), now
	} else {
		m.staleReadCount = max(m.staleReadCount, 1)
	}
	m.function, m.deadline, m.isOutstanding, m.isUnanswered = function, now+m.responseTimeout, true, true
	m.expectedSequence, m.expectsFirst = m.sequence, true
	m.sendFragment(application.Fragment{Function: function, Sequence: m.sequence, Objects: objects})
}

func (m *Master) sendFragment(f application.Fragment) {
	f.IsFirst, f.IsFinal = true, true
	m.station.SendFragment(f.Encode())
}

// TakeOutput returns the bytes to write. They include the confirmations of the responses returned so far, after
// which the outstation discards their events. So the caller makes those events durable before it writes.
func (m *Master) TakeOutput() []byte { return m.station.TakeOutput() }

// NextDeadline returns when CheckTimeout is next due.
func (m *Master) NextDeadline() time.Duration {
	if !m.isOutstanding {
		return math.MaxInt64
	}
	return m.deadline
}

// CheckTimeout abandons an overdue request, and then returns ErrTimeout.
func (m *Master) CheckTimeout(now time.Duration) error {
	if now < m.NextDeadline() {
		return nil
	}
	m.isOutstanding = false
	return fmt.Errorf("%w to function %d within %v", ErrTimeout, m.function, m.responseTimeout)
}

// Receive takes the next bytes of the stream, and returns the new responses.
func (m *Master) Receive(now time.Duration, data []byte) (responses []Response) {
	for _, encoded := range m.station.Receive(data) {
		f, err := application.ParseFragment(encoded)
		switch {
		case err != nil:
		case f.Function == application.UnsolicitedResponse && f.IsUnsolicited:
			if bytes.Equal(encoded, m.lastUnsolicited) {
				m.acceptFragment(&f, application.UnsolicitedResponse)
				continue
			}
			response := m.acceptFragment(&f, application.UnsolicitedResponse)
			if responses = append(responses, response); response.Err == nil {
				m.lastUnsolicited = encoded
			}
		case f.Function != application.Response || f.IsUnsolicited || !m.isOutstanding ||
			f.Sequence != m.expectedSequence || f.IsFirst != m.expectsFirst:
		case m.function == application.Read && m.staleReadCount > 0:
			m.staleReadCount, m.isOutstanding, m.isUnanswered = m.staleReadCount-1, false, false
			responses = append(responses,
				Response{Request: m.function, SentAt: m.sentAt, Indications: f.Indications, IsDropped: true})
		default:
			response := m.acceptFragment(&f, m.function)
			response.SentAt = m.sentAt
			m.isOutstanding, m.isUnanswered = !f.IsFinal && response.Err == nil, false
			m.expectedSequence, m.expectsFirst, m.deadline = f.Sequence.Next(), false, now+m.responseTimeout
			responses = append(responses, response)
		}
	}
	return responses
}

func (m *Master) acceptFragment(f *application.Fragment, request application.Function) Response {
	objects, err := f.ParseObjects()
	isKept := m.keepsEvents && slices.ContainsFunc(objects.Values, func(v application.Value) bool { return v.IsEvent })
	if f.NeedsConfirm && err == nil && !isKept {
		m.sendFragment(application.Fragment{
			Function: application.Confirm, Sequence: f.Sequence, IsUnsolicited: f.IsUnsolicited,
		})
	}
	return Response{Request: request, IsFinal: f.IsFinal, Indications: f.Indications, Objects: objects, Err: err}
}
