package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/util/input"
)

// modelService implements fenmarkv1connect.ModelServiceHandler. It parses and
// compares networks off the event loop.
type modelService struct{ *Server }

func (s *Server) mountModelService() {
	path, handler := fenmarkv1connect.NewModelServiceHandler(modelService{s}, handlerOptions, connect.WithReadMaxBytes(input.MaxFileBytes))
	s.mountHandler(path, fenmarkv1.Role_ROLE_ADMINISTRATOR, handler)
}

func (s modelService) getVersion(ctx context.Context) (modelchange.Version, error) {
	var version modelchange.Version
	var isFresh bool
	if err := s.Inspect(ctx, func(now time.Duration, core *replica.Replica) { version, isFresh = core.GetModelVersion(now) }); err != nil {
		return modelchange.Version{}, err
	}
	if !isFresh {
		return version, convertRefusal(replica.RefuseAsStale(s.directory.Config.Index))
	}
	return version, nil
}

func (s modelService) GetModel(ctx context.Context, _ *fenmarkv1.GetModelRequest) (*fenmarkv1.GetModelResponse, error) {
	version, err := s.getVersion(ctx)
	if err != nil {
		return nil, err
	}
	return &fenmarkv1.GetModelResponse{
		Network: version.Model.Network().Marshal(), Digest: modelchange.FormatDigest(version.GetDigest()),
		Addresses: version.Model.ListAddresses(), AddressCount: uint32(version.Model.GetAddressCount()),
	}, nil
}

func (s modelService) ChangeModel(ctx context.Context, request *fenmarkv1.ChangeModelRequest) (*fenmarkv1.ChangeModelResponse, error) {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		setDefaultIdempotencyKey(request, call.RequestHeader().Get(client.IdempotencyKeyHeader))
	}
	base, err := s.getVersion(ctx)
	if err != nil {
		return nil, err
	}
	change, err := s.prepareChange(base, request)
	if err != nil {
		return nil, convertRefusal(supervisor.Refuse(fenmarkv1.Refusal_CODE_INVALID, "%v", err))
	}
	caller := getCaller(ctx)
	message, err := s.awaitResponse(ctx, s.writes, func(now time.Duration, id uint64) {
		s.core.HandleModelRequest(now, id, caller, supervisor.ModelRequest{
			Options: request.Options, ExpectedDigest: request.ExpectedDigest, Gateways: request.Gateways, Change: change,
		})
	})
	response, _ := message.(*fenmarkv1.ChangeModelResponse)
	s.logger.Info("write", "method", "ChangeModel", "caller", caller.Name, "options", request.Options,
		"difference_count", len(change.Differences), "version", response.GetVersion(), "error", err)
	return response, err
}

func (s modelService) prepareChange(base modelchange.Version,
	request *fenmarkv1.ChangeModelRequest) (*modelchange.Change, error) {
	next, err := grid.Parse("network", request.Network)
	if err != nil {
		return nil, err
	}
	change, err := modelchange.PrepareWithIdentities(base, next, request.Gateways, int(request.FirstFreeAddress),
		modelchange.Identities{Renamed: request.RenamedSwitches, Removed: request.RemovedSwitches})
	if err != nil {
		return nil, err
	}
	for id := range request.Gateways {
		if _, exists := next.SubstationByID[id]; !exists {
			err = errors.Join(err, fmt.Errorf("gateways: the network has no substation %q", id))
		} else if _, isListed := s.directory.Config.Gateways[id]; isListed {
			err = errors.Join(err, fmt.Errorf("gateways: the replica's config.json lists substation %q, and takes precedence", id))
		}
	}
	return change, errors.Join(err, s.field.CheckGateways(next, change.Next.Record.Gateways))
}

// followModel routes the field's datagrams by the committed model.
func (s *Server) followModel() {
	version, _ := s.core.GetModelVersion(s.readClock())
	previous := s.routedVersion
	s.routedVersion = version
	if version != previous && (version.Model != previous.Model || !maps.Equal(version.Record.GetGateways(), previous.Record.GetGateways())) {
		if err := s.field.SetModel(version.Model, version.Record.GetGateways()); err != nil {
			s.logger.Error("a substation has no usable gateway, so its controllers cannot be reached", "error", err)
		}
		if absent := s.directory.Config.ListAbsentSubstations(version.Model); len(absent) > 0 {
			s.logger.Warn("config.json has settings for substations that this model lacks", "substations", absent)
		}
		go func() { // The loop must not wait for the disk.
			if err := s.directory.RecordSubstations(version.Model); err != nil {
				s.logger.Error("config.json cannot yet name the new substations", "error", err)
			}
		}()
	}
}
