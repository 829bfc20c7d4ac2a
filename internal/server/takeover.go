package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/util/input"
)

// maxTakeoverBytes equals the limit of a snapshot between replicas.
const maxTakeoverBytes = 1 << 30

// ErrTakeover is the result of Run once the installed manifest has made this replica part of a new group.
var ErrTakeover = errors.New("a takeover has changed the group")

// takeoverUpload holds the chunks of StageTakeover so far.
type takeoverUpload struct {
	mutex sync.Mutex
	state []byte
}

func (s adminService) ExportLog(
	ctx context.Context, request *fenmarkv1.ExportLogRequest, stream *connect.ServerStream[fenmarkv1.ExportLogResponse],
) error {
	if err := s.checkAuthorityProof(request.AuthorityProof); err != nil {
		return err
	}
	logs := make(chan replication.Contents, 1)
	if err := s.InspectAtOnce(
		ctx,
		func(_ time.Duration, core *replica.Replica) { logs <- core.ExportLog() },
	); err != nil {
		return err
	}
	log := <-logs
	if log.State.ReplacedBy != nil {
		return connect.NewError(
			connect.CodeFailedPrecondition,
			errors.New("a later cluster has replaced this replica's"),
		)
	}
	snapshot, lastEntryTime, err := replica.ReplayLog(s.directory.Model, log)
	if errors.Is(err, replication.ErrEmptyLog) {
		return nil
	} else if err != nil {
		return err
	}
	backup := cluster.EncodeBackup(snapshot, s.directory, lastEntryTime, false, log.State.Skips...)
	for chunk := range slices.Chunk(backup, backupChunkBytes) {
		if err := stream.Send(&fenmarkv1.ExportLogResponse{Chunk: chunk}); err != nil {
			return err
		}
	}
	return s.finishCall(ctx, "ExportLog", nil)
}

func (s adminService) StageTakeover(
	ctx context.Context, request *fenmarkv1.StageTakeoverRequest,
) (*fenmarkv1.StageTakeoverResponse, error) {
	if err := s.checkAuthorityProof(request.AuthorityProof); err != nil {
		return nil, err
	}
	return &fenmarkv1.StageTakeoverResponse{}, s.finishCall(ctx, "StageTakeover", s.takeUploadChunk(request))
}

func (s *Server) takeUploadChunk(request *fenmarkv1.StageTakeoverRequest) error {
	u := &s.upload
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if request.Offset == 0 {
		u.state = nil
	}
	if request.Offset != uint64(len(u.state)) || len(u.state)+len(request.Chunk) > maxTakeoverBytes {
		return input.Errorf("state", "offset is %d, expected %d, and at most %d bytes in all",
			request.Offset, len(u.state), maxTakeoverBytes)
	}
	if u.state = append(u.state, request.Chunk...); request.Sha256 == "" {
		return nil
	}
	state := u.state
	if u.state = nil; cluster.HashState(state) != request.Sha256 {
		return input.Errorf("state", "sha256 is %s, expected %s", request.Sha256, cluster.HashState(state))
	}
	return s.directory.StageTakeover(state)
}

// recordKeptLog gives the history the entries that a takeover keeps, of which the last were never secured. A failure
// only widens the gap that the takeover leaves.
func (s *Server) recordKeptLog(log replication.Contents) {
	if err := replica.PublishLog(s.directory.Model, log, s.recorder); err != nil {
		s.logger.Warn("the history lacks the last entries before the takeover", "error", err)
	}
}

func convertTakeover(takeover *cluster.Takeover) execute.Fence {
	if takeover == nil {
		return execute.Fence{}
	}
	return execute.Fence{Term: takeover.Term, Index: takeover.Index, IsEarlierClusterStopped: takeover.IsFinished}
}

func (s *Server) listTakeoverAlarms() []*fenmarkv1.Alarm {
	takeover := s.directory.Manifest().Takeover
	if takeover == nil || takeover.IsFinished {
		return nil
	}
	return []*fenmarkv1.Alarm{{
		Id: "takeover", Priority: fenmarkv1.Alarm_PRIORITY_MEDIUM, Kind: "takeover_unfinished",
		Text: fmt.Sprintf("The replicas from before the takeover or restore of %s UTC may still run, so each switch "+
			"whose controller has not answered since then may close at any time.",
			takeover.Time.Format(time.DateTime)),
		NextAction: advice.Advise(
			"Make sure that those replicas cannot run again, then run `fenmark admin finish-takeover`."),
	}}
}
