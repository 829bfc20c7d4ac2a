package driver

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	// RequestTimeout is how long the driver waits for a response.
	RequestTimeout = time.Second
	retryDelay     = 50 * time.Millisecond
)

// Request is an API call to one replica, made with the administrator role.
type Request struct {
	ID      uint64
	Replica int
	Message proto.Message
}

// result is the outcome of a request. Both fields are nil after a timeout or a connection error.
type result struct {
	message proto.Message
	refusal *fenmarkv1.Refusal
}

// isFinal reports whether a retry would give the same result.
func (r result) isFinal() bool {
	switch r.refusal.GetCode() {
	case fenmarkv1.Refusal_CODE_UNSPECIFIED:
		return r.message != nil
	case fenmarkv1.Refusal_CODE_NOT_LEADER, fenmarkv1.Refusal_CODE_STALE, fenmarkv1.Refusal_CODE_OUTCOME_UNKNOWN:
		return false
	}
	return true
}

type client struct {
	calls      map[uint64]func(result) // the handlers of outstanding requests, by request id
	lastID     uint64
	writeCount int
	leader     int // where the next write goes
}

// HandleResponse takes the outcome of a request. Both message and refusal are
// nil for a connection error. A request with no response times out.
func (d *Driver) HandleResponse(now time.Duration, id uint64, message proto.Message, refusal *fenmarkv1.Refusal) {
	d.now = now
	if refusal != nil {
		message = nil
	}
	d.completeCall(id, result{message, refusal})
}

func (d *Driver) completeCall(id uint64, outcome result) {
	if handle := d.client.calls[id]; handle != nil && !d.done {
		delete(d.client.calls, id)
		handle(outcome)
	}
}

// sendRequest calls handle exactly once, unless the run ends first. It returns the request's id.
func (d *Driver) sendRequest(replica int, message proto.Message, handle func(result)) uint64 {
	d.client.lastID++
	id := d.client.lastID
	d.client.calls[id] = handle
	d.output.Requests = append(d.output.Requests, Request{ID: id, Replica: replica, Message: message})
	d.timers.Push(d.now+RequestTimeout, func() { d.completeCall(id, result{}) })
	return id
}

// callLeader retries a request until its result is final. It calls build for
// each attempt, and gives up without calling handle if build returns nil.
func (d *Driver) callLeader(build func() proto.Message, handle func(result)) {
	message := build()
	if message == nil {
		return
	}
	replica := d.client.leader
	d.sendRequest(replica, message, func(outcome result) {
		if outcome.isFinal() {
			handle(outcome)
			return
		}
		if d.client.leader == replica {
			d.client.leader = d.chooseNextLeader(replica, outcome.refusal)
		}
		d.timers.Push(d.now+retryDelay, func() { d.callLeader(build, handle) })
	})
}

func (d *Driver) chooseNextLeader(failed int, refusal *fenmarkv1.Refusal) int {
	named := int(refusal.GetLeader())
	if refusal.GetCode() == fenmarkv1.Refusal_CODE_NOT_LEADER && named >= 0 && named < d.Scenario.Replicas && named != failed {
		return named
	}
	return (failed + 1) % d.Scenario.Replicas
}

// repeatRequest repeats one request until its result is final.
func (d *Driver) repeatRequest(request proto.Message, handle func(result)) {
	d.callLeader(func() proto.Message { return request }, handle)
}

// makeOptions returns the options of a new write, for all of its attempts.
func (d *Driver) makeOptions(purpose string) *fenmarkv1.WriteOptions {
	d.client.writeCount++
	return &fenmarkv1.WriteOptions{
		IdempotencyKey: fmt.Sprintf("%x-%s-%d", d.Seed, purpose, d.client.writeCount),
		Reason:         "scenario " + purpose,
	}
}

func (d *Driver) sendForecast() {
	options := d.makeOptions("forecast")
	d.callLeader(func() proto.Message { return BuildForecast(d.Scenario, d.now, options, 1) }, func(result) {})
}

// BuildForecast returns the profile of played times factor, with times relative to now. With factor 0, it returns
// only the steps that are still to come, or else the present scale as a step an hour from now.
func BuildForecast(played *scenario.Scenario, now time.Duration, options *fenmarkv1.WriteOptions, factor float64) *fenmarkv1.SetForecastRequest {
	request := &fenmarkv1.SetForecastRequest{Options: options}
	for _, step := range played.Load.Profile {
		if atS := step.AtS - now.Seconds(); factor != 0 || atS > 0 {
			request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: atS, Scale: cmp.Or(factor, 1) * step.Scale})
		}
	}
	if request.Profile == nil {
		request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: 3600, Scale: played.Load.ScaleAt(now)})
	}
	return request
}
