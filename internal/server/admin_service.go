package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/api/fenmark/v1/fenmarkv1connect"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/input"
)

const (
	backupChunkBytes = 1 << 20
	// keyGenerationsTimeout bounds the wait for the event loop, whose stall must not block a change of credentials.
	keyGenerationsTimeout = time.Second
)

// adminService implements fenmarkv1connect.AdminServiceHandler.
type adminService struct{ *Server }

func (s *Server) mountAdminService() {
	path, handler := fenmarkv1connect.NewAdminServiceHandler(adminService{s}, handlerOptions)
	s.mountHandler(path, fenmarkv1.Role_ROLE_ADMINISTRATOR, handler)
}

func (s adminService) GetCredentials(ctx context.Context, request *fenmarkv1.GetCredentialsRequest) (*fenmarkv1.GetCredentialsResponse, error) {
	certificate, manifest := s.directory.Identity().Leaf, s.directory.Manifest()
	var manifestData []byte
	if len(request.AuthorityProof) > 0 {
		if err := s.checkAuthorityProof(request.AuthorityProof); err != nil {
			return nil, err
		}
		manifestData = manifest.Marshal()
	}
	state := s.readCredentialState(ctx)
	return &fenmarkv1.GetCredentialsResponse{
		Manifest:                manifestData,
		ManifestVersion:         manifest.Version,
		CertificateSerial:       cluster.FormatSerial(certificate),
		CertificateExpiryUnixMs: certificate.NotAfter.UnixMilli(),
		CertificateStartUnixMs:  certificate.NotBefore.UnixMilli(),
		KeyGenerations:          state.keyGenerations,
		ManifestSecured:         state.logged.IsSecured && slices.Index(manifest.ListDigests(), state.logged.Digest) == 0,
		LoggedManifestDigest:    state.logged.Digest,
		SecuredGroup:            state.securedGroup,
		VoterMask:               state.group.Voters,
		OutgoingVoterMask:       state.group.Outgoing,
	}, nil
}

func (s adminService) checkAuthorityProof(proof []byte) error {
	if s.directory.IsAuthorityProof(proof) {
		return nil
	}
	return convertRefusal(&fenmarkv1.Refusal{
		Code: fenmarkv1.Refusal_CODE_FORBIDDEN, Leader: -1,
		Reason: "authority_proof is not from an authority that the replica trusts",
	})
}

// credentialState is the event loop's share of GetCredentials.
type credentialState struct {
	keyGenerations []uint32
	logged         replica.LoggedManifest
	securedGroup   []int32
	group          replication.Membership
}

// readCredentialState returns the zero value, which counts no controller as heard, if the event loop does not answer.
func (s adminService) readCredentialState(ctx context.Context) credentialState {
	ctx, cancel := context.WithTimeout(ctx, keyGenerationsTimeout)
	defer cancel()
	result := make(chan credentialState, 1)
	if s.InspectAtOnce(ctx, func(_ time.Duration, core *replica.Replica) {
		state := credentialState{
			keyGenerations: core.ListKeyGenerations(), logged: core.GetLoggedManifest(), group: core.Status().Group,
		}
		if status := core.Status(); status.IsGroupSecured {
			for _, index := range replication.ListIndexes(status.Group.Voters) {
				state.securedGroup = append(state.securedGroup, int32(index))
			}
		}
		result <- state
	}) != nil {
		return credentialState{}
	}
	return <-result
}

func (s adminService) InstallManifest(ctx context.Context, request *fenmarkv1.InstallManifestRequest) (*fenmarkv1.InstallManifestResponse, error) {
	changed, err := s.directory.InstallManifest(request.Manifest)
	if changed {
		s.peers.AnnounceManifest()
	}
	return &fenmarkv1.InstallManifestResponse{}, s.finishCall(ctx, "InstallManifest", err)
}

func (s adminService) InstallCertificate(ctx context.Context, request *fenmarkv1.InstallCertificateRequest) (*fenmarkv1.InstallCertificateResponse, error) {
	return &fenmarkv1.InstallCertificateResponse{}, s.finishCall(ctx, "InstallCertificate", s.directory.InstallIdentity(request.Identity))
}

func (s adminService) Backup(ctx context.Context, _ *fenmarkv1.BackupRequest, stream *connect.ServerStream[fenmarkv1.BackupResponse]) error {
	var snapshot replication.Snapshot
	var skips []replication.Skip
	var isFresh bool
	for isPrepared := false; !isPrepared; {
		prepareBackup := func(_ time.Duration, core *replica.Replica) { isPrepared = core.PrepareBackup() }
		if err := s.InspectAtOnce(ctx, prepareBackup); err != nil {
			return err
		}
	}
	if err := s.Inspect(ctx, func(now time.Duration, core *replica.Replica) {
		snapshot, isFresh = core.Backup(now)
		skips = core.ListAppliedSkips()
	}); err != nil {
		return err
	}
	if !isFresh {
		return convertRefusal(&fenmarkv1.Refusal{Code: fenmarkv1.Refusal_CODE_STALE, Leader: -1, Reason: "the replica cannot prove that its state is current"})
	}
	backup := cluster.EncodeBackup(snapshot, s.directory, time.Now(), true, skips...)
	for chunk := range slices.Chunk(backup, backupChunkBytes) {
		if err := stream.Send(&fenmarkv1.BackupResponse{Chunk: chunk}); err != nil {
			return err
		}
	}
	return s.finishCall(ctx, "Backup", nil)
}

// finishCall logs who made a call, and gives err its Connect code.
func (s adminService) finishCall(ctx context.Context, method string, err error) error {
	s.logger.Info("administration", "method", method, "caller", getCaller(ctx).Name, "error", err)
	switch {
	case errors.As(err, new(*input.Error)):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, cluster.ErrOldManifest):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return err
}
