package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
)

// changeManifest is useSession for a command that changes the manifest. The change builds on the
// replicas' manifest, and follows any change that an earlier command staged and did not deliver.
func (f *clusterFlag) changeManifest(ctx context.Context, console *Console, change func(*adminSession) error) error {
	return f.useSession(console, func(session *adminSession) error {
		held, fetchErr, err := session.reconcileManifest(ctx, false)
		if err != nil {
			return err
		}
		if fetchErr == nil {
			fetchErr = session.completeStagedChange(ctx, held)
		}
		version := session.Manifest.Version
		if err = change(session); err != nil && fetchErr != nil && session.Manifest.Version == version {
			// Only the text of err is kept, since it describes the directory's manifest and not bad usage.
			return fmt.Errorf("%s\nthe replicas may not have the directory's manifest; run `fenmark admin sync` when a majority is up: %w", err.Error(), fetchErr)
		}
		return err
	})
}

// completeStagedChange delivers the directory's manifest, unless a majority of held is that one.
func (s *adminSession) completeStagedChange(ctx context.Context, held []*cluster.Manifest) error {
	if !s.IsStaged(held) {
		return nil
	}
	fmt.Fprintln(s.console.Out, "completing an earlier change")
	return s.sendManifest(ctx)
}

const stagedManifestWarning = "the cluster directory's manifest differs from the replicas'; run `fenmark admin sync`"

// fetchManifests returns each replica's manifest, or nil, and the digests that their logs name. It returns an error too if fewer than a majority answer.
func (s *adminSession) fetchManifests(ctx context.Context) (held []*cluster.Manifest, loggedDigests []string, err error) {
	type fetched struct {
		manifest     *cluster.Manifest
		loggedDigest string
	}
	proof, err := s.CreateAuthorityProof()
	if err != nil {
		return nil, nil, err
	}
	results := callEachReplica(ctx, s.api, func(ctx context.Context, replica *client.Replica) (fetched, error) {
		response, err := replica.GetCredentials(ctx, &fenmarkv1.GetCredentialsRequest{AuthorityProof: proof})
		if err != nil {
			return fetched{}, err
		}
		manifest, err := s.ParseManifest(response.Manifest)
		return fetched{manifest, response.LoggedManifestDigest}, err
	})
	for _, result := range results {
		held, loggedDigests = append(held, result.response.manifest), append(loggedDigests, result.response.loggedDigest)
	}
	return held, loggedDigests, checkMajority(markLearners(s.Manifest, results))
}

// reconcileManifest brings the directory's manifest up to date with the replicas that answer. fetchErr is that of fetchManifests.
func (s *adminSession) reconcileManifest(ctx context.Context, discardsStaged bool) (held []*cluster.Manifest, fetchErr, err error) {
	if err := s.activateAdminToken(ctx); err != nil {
		return nil, nil, err
	}
	for {
		earlier := s.Manifest
		held, loggedDigests, fetchErr := s.fetchManifests(ctx)
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		if err = s.Reconcile(held, discardsStaged, loggedDigests...); errors.Is(err, cluster.ErrDiverged) {
			err = fmt.Errorf("%w. Run `fenmark admin sync --discard-staged`, then repeat every change that did not "+
				"succeed from this directory", err)
		}
		if err == nil {
			err = s.ResolveTakeoverAttempt(held)
		}
		if err != nil || s.Manifest == earlier {
			return s.Manifest.PadManifests(held), fetchErr, err
		}
		// The adopted manifest may revoke a replica that is connected, or name other replicas.
		s.api.Close()
		if err := s.connect(""); err != nil {
			return nil, nil, err
		}
	}
}

// activateAdminToken replaces the administrator's profile once a majority accepts the staged token.
func (s *adminSession) activateAdminToken(ctx context.Context) error {
	token, err := s.LoadStagedAdminToken()
	if token == "" {
		return err
	}
	next := &adminSession{Directory: s.Directory, console: s.console}
	if err := next.connect(token); err != nil {
		return err
	}
	if _, refusal := next.getCredentials(ctx); refusal == nil {
		s.api, next.api = next.api, s.api
		if err = s.ActivateAdminToken(token); err == nil {
			fmt.Fprintln(s.console.Out, "wrote", s.ProfilePath(cluster.AdminName))
		}
	}
	next.api.Close()
	return err
}

type syncCommand struct {
	clusterFlag
	DiscardStaged bool `help:"If the replicas have changes that this directory lacks, drop the changes that it has not delivered."`
}

func (c *syncCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		held, fetchErr, err := session.reconcileManifest(ctx, c.DiscardStaged)
		if err != nil {
			return err
		}
		session.isRevoking = true // Any change that a replica lacks may be a revocation.
		// No leader logs a manifest of the first format, so only a successor can be secured.
		if fetchErr == nil && slices.Contains(held, nil) && session.Manifest.ListDigests() == nil {
			return session.publishManifest(ctx)
		}
		return session.sendManifest(ctx)
	})
}
