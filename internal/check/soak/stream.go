package soak

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// streamDuration is how long a reader keeps one stream before it resumes on a new one.
const streamDuration = 2 * time.Second

// StreamedEvent is one event of the supervisor's history.
type StreamedEvent struct {
	Version  uint64 `json:"version"`
	Sequence uint32 `json:"sequence,omitzero"`
	// Checksum covers every field of the event.
	Checksum uint32 `json:"checksum"`
	// Caller and Reason are set for a write. An operator's reason is the write's Key.
	Caller string `json:"caller,omitzero"`
	Reason string `json:"reason,omitzero"`
}

// EventBatch is one message of WatchEvents, and one line of the events file.
type EventBatch struct {
	Replica int `json:"replica"`
	// IsReplay marks the readers that each read one replica's whole history after
	// the last failure. The one other reader resumes on the replicas in turn from time 0.
	IsReplay bool          `json:"replay,omitzero"`
	Received time.Duration `json:"received_ns"`
	// The batch covers the versions above After, up to Through. Those up to GapEnd were skipped.
	After   uint64          `json:"after"`
	Through uint64          `json:"through"`
	GapEnd  uint64          `json:"gap_end,omitzero"`
	Events  []StreamedEvent `json:"events,omitempty"`
}

// eventRecorder records what WatchEvents streams.
type eventRecorder struct {
	api     *client.Client
	getTime func() time.Duration
	output  *lineWriter
}

// recordStreams runs every reader until ctx ends. The replays start at replayAt.
func (e *eventRecorder) recordStreams(ctx context.Context, replayAt time.Duration) {
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() { e.runReader(ctx, 0, false) })
	select {
	case <-ctx.Done():
	case <-time.After(replayAt - e.getTime()):
		for replica := range e.api.ReplicaCount() {
			readers.Go(func() { e.runReader(ctx, replica, true) })
		}
	}
}

func (e *eventRecorder) runReader(ctx context.Context, replica int, isReplay bool) {
	for request := (&fenmarkv1.WatchEventsRequest{AfterVersion: new(uint64(0))}); ctx.Err() == nil; {
		e.recordStream(ctx, replica, isReplay, request)
		time.Sleep(retryDelay)
		if !isReplay {
			replica = (replica + 1) % e.api.ReplicaCount()
		}
	}
}

// recordStream records one stream that starts at request, and advances request to where the next one resumes.
func (e *eventRecorder) recordStream(
	ctx context.Context, replica int, isReplay bool, request *fenmarkv1.WatchEventsRequest,
) {
	ctx, cancel := context.WithTimeout(ctx, streamDuration)
	defer cancel()
	stream, err := e.api.Replica(replica).WatchEvents(ctx, proto.CloneOf(request))
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		response := stream.Msg()
		batch := &EventBatch{
			Replica: replica, IsReplay: isReplay, Received: e.getTime(),
			After: request.GetAfterVersion(), Through: response.Version, GapEnd: response.Gap.GetLastVersion(),
		}
		for _, event := range response.Events {
			encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(event) // it was decoded, so it is valid
			batch.Events = append(batch.Events, StreamedEvent{event.Version, event.Sequence, crc32.ChecksumIEEE(encoded), event.Caller, event.Reason})
		}
		e.output.writeLine(batch)
		request.AfterVersion, request.LogIdentity = &response.Version, response.LogIdentity
	}
}
