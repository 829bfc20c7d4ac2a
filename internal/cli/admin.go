package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
)

func init() {
	register("admin", "Manage a cluster's tokens, keys, replicas, model and backups.", &adminCommand{})
}

type adminCommand struct {
	Token             tokenCommand             `cmd:"" help:"Add, list or revoke API tokens."`
	Key               keyCommand               `cmd:"" help:"Rotate or revoke field keys."`
	Provision         provisionCommand         `cmd:"" help:"Write controllers' key files."`
	RotateCertificate rotateCertificateCommand `cmd:"" help:"Give a replica a new TLS key, and revoke its old one."`
	RenewCertificates renewCertificatesCommand `cmd:"" help:"Rotate each certificate that is past half of its life, or not valid yet. Run it daily."`
	Authority         authorityCommand         `cmd:"" help:"Rotate the certificate authority."`
	ReplaceReplica    replaceReplicaCommand    `cmd:"" help:"Revoke a replica, and write the directory of its replacement."`
	AddReplica        addReplicaCommand        `cmd:"" help:"Write the directory of a replica with no vote yet."`
	SetGroup          setGroupCommand          `cmd:"" help:"Change the replicas that vote, and remove the others."`
	SetSites          setSitesCommand          `cmd:"" help:"Name the site of each replica."`
	Credentials       credentialsCommand       `cmd:"" help:"Print each replica's manifest version and certificate."`
	FieldAddresses    fieldAddressesCommand    `cmd:"" help:"Print the replicas' field addresses, for fenmark-gateway --replicas."`
	Sync              syncCommand              `cmd:"" help:"Bring the cluster directory and the replicas to the same manifest."`
	Model             modelCommand             `cmd:"" help:"Export, compare or replace the network model."`
	Backup            backupCommand            `cmd:"" help:"Save a running cluster's state to a file."`
	OfflineBackup     offlineBackupCommand     `cmd:"" help:"Save a stopped replica's state to a file, when no majority is left."`
	Restore           restoreCommand           `cmd:"" help:"Write new replica directories from a backup."`
	Takeover          takeoverCommand          `cmd:"" help:"Make the survivors of a lost majority the cluster."`
	FinishTakeover    finishTakeoverCommand    `cmd:"" help:"State that the earlier replicas cannot run again."`
}

// clusterFlag is common to the commands that need the certificate authority.
type clusterFlag struct {
	Dir string `required:"" env:"FENMARK_CLUSTER" placeholder:"DIR" help:"The cluster directory, from init."`
}

// adminSession is a locked cluster directory and a client with its
// administrator token. The client refuses revoked replicas, since the manifest
// holds the field keys.
type adminSession struct {
	*cluster.Directory
	api     *client.Client
	console *Console
	// isRevoking makes it an error, and not a warning, if an old disk could still undo the change.
	isRevoking bool
	// isReplacing implies isRevoking if a replica other than the replaced one, whose new directory has the change, lacks it.
	isReplacing bool
}

func (f *clusterFlag) useSession(console *Console, use func(*adminSession) error) error {
	directory, unlock, err := cluster.OpenLocked(f.Dir)
	if err != nil {
		return err
	}
	defer unlock()
	session := &adminSession{Directory: directory, console: console}
	if err := session.connect(""); err != nil {
		return err
	}
	defer func() { session.api.Close() }()
	err = use(session)
	if doubt := session.CheckTakeoverAttempt(); doubt != nil {
		return errors.Join(err, doubt)
	}
	return err
}

// connect creates the session's client. An empty token selects that of the administrator's profile.
func (s *adminSession) connect(token string) error {
	profile, err := client.LoadProfile(s.ProfilePath(cluster.AdminName))
	if err != nil {
		return usageError("%w", err)
	}
	profile.Token, profile.CheckCertificate, profile.AcceptsExpired = cmp.Or(token, profile.Token), s.CheckCertificate, true
	profile.Replicas = s.Manifest.ListAPIAddresses() // The profile predates a manifest that was copied into place.
	api, err := client.New(profile)
	if err != nil {
		return usageError("%s: %w", s.ProfilePath(cluster.AdminName), err)
	}
	s.api = api
	return nil
}

// publishManifest saves the changed manifest and sends it to the replicas.
func (s *adminSession) publishManifest(ctx context.Context) error {
	if err := s.Save(); err != nil {
		return err
	}
	return s.sendManifest(ctx)
}

// installManifest sends the manifest to every replica. A repeat changes nothing.
func (s *adminSession) installManifest(ctx context.Context) []replicaResult[*fenmarkv1.InstallManifestResponse] {
	request := &fenmarkv1.InstallManifestRequest{Manifest: s.Manifest.Marshal()}
	install := func(ctx context.Context, replica *client.Replica) (*fenmarkv1.InstallManifestResponse, error) {
		return replica.InstallManifest(ctx, request)
	}
	return markLearners(s.Manifest, callEachReplica(ctx, s.api, install))
}

// markLearners keeps the results of learners out of every count toward a majority.
func markLearners[Response any](m *cluster.Manifest, results []replicaResult[Response]) []replicaResult[Response] {
	for index := range min(len(results), len(m.Replicas)) {
		results[index].isLearner = m.Replicas[index].Learner
	}
	return results
}

// sendManifest succeeds if a majority stores the manifest. Every later majority
// then includes a replica that passes it on.
func (s *adminSession) sendManifest(ctx context.Context) error {
	return s.confirmManifest(ctx, s.installManifest(ctx))
}

// sendManifestToAll is sendManifest for a manifest that every replica must store, the learners too.
func (s *adminSession) sendManifestToAll(ctx context.Context) error {
	results := s.installManifest(ctx)
	for _, index := range s.Manifest.ListAdmitted() {
		if err := results[index].err; err != nil {
			return fmt.Errorf("replica %d lacks manifest version %d: %w", index, s.Manifest.Version, err)
		}
	}
	return s.confirmManifest(ctx, results)
}

// confirmManifest succeeds if the results of installManifest show that the manifest is in force.
func (s *adminSession) confirmManifest(
	ctx context.Context, results []replicaResult[*fenmarkv1.InstallManifestResponse],
) error {
	failures, memberCount := listFailures(results), len(selectMembers(results))
	summary := fmt.Sprintf("manifest version %d is installed on %d of %d replicas",
		s.Manifest.Version, memberCount-len(failures), memberCount)
	if requiredCount := s.Manifest.GetGroup().CountMembers()/2 + 1; memberCount-len(failures) < requiredCount {
		return fmt.Errorf("%s; run `fenmark admin sync` when %d are up\n%w", summary, requiredCount, errors.Join(failures...))
	}
	// While the group changes, only the log tells whether the members have left already.
	if s.mayHaveMissedGroup(results) && !s.awaitSecuredManifest(ctx) {
		return fmt.Errorf("%s, but may NOT be in force: the group is changing, and may now consist of replicas that "+
			"lack it; run `fenmark admin sync` when those are up, or use the newest cluster directory", summary)
	}
	for _, failure := range failures {
		fmt.Fprintf(s.console.Err, "%v (it gets the manifest when it reaches a peer, unless it holds a change that failed)\n", failure)
	}
	if _, err := fmt.Fprintln(s.console.Out, summary); err != nil {
		return err
	}
	if s.isReplacing && len(failures) > 1 { // The call to the replaced replica always fails, since its certificate is revoked.
		s.isRevoking = true
	}
	isOnEveryVoter := len(failures) == 0 && s.Manifest.NextGroup == nil // During a change, a learner may vote.
	if err := s.activateAdminToken(ctx); err != nil || isOnEveryVoter || s.awaitSecuredManifest(ctx) {
		return err
	}
	if s.isRevoking {
		return errManifestUnsecured
	}
	_, err := fmt.Fprintln(s.console.Err, "warning:", errManifestUnsecured)
	return err
}

// mayHaveMissedGroup reports that a majority of the replicas that now vote may lack the manifest.
func (s *adminSession) mayHaveMissedGroup(results []replicaResult[*fenmarkv1.InstallManifestResponse]) bool {
	// A change may have replaced an earlier one that the log has finished, so any learner may vote.
	return s.Manifest.NextGroup != nil &&
		slices.ContainsFunc(results, func(r replicaResult[*fenmarkv1.InstallManifestResponse]) bool {
			return r.isLearner && r.err != nil && !errors.Is(r.err, errRemoved)
		})
}

// isManifestSecured reports that response, to a request with the authority's proof, shows the directory's manifest or
// a descendant as secured. Its version alone may be that of another change.
func (s *adminSession) isManifestSecured(response *fenmarkv1.GetCredentialsResponse) bool {
	if !response.GetManifestSecured() {
		return false
	}
	secured, err := s.ParseManifest(response.Manifest)
	return err == nil && secured.Includes(s.Manifest)
}

const (
	securedManifestTimeout      = 3 * time.Second
	securedRevocationTimeout    = 15 * time.Second
	securedManifestPollInterval = 50 * time.Millisecond
)

var errManifestUnsecured = errors.New("the change is in force, but a replica's return on an old disk could undo it, since a replica lacks it and too few witness controllers have answered; " +
	"bring back every replica or repair the radio, then run `fenmark admin sync`")

// awaitSecuredManifest reports whether some replica shows the directory's manifest as secured before the timeout.
func (s *adminSession) awaitSecuredManifest(ctx context.Context) (isSecured bool) {
	timeout := securedManifestTimeout
	if s.isRevoking {
		timeout = securedRevocationTimeout
	}
	proof, _ := s.CreateAuthorityProof() // Without it, no response shows a manifest.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		results := callEachReplica(ctx, s.api, func(ctx context.Context, replica *client.Replica) (bool, error) {
			for ; ctx.Err() == nil; time.Sleep(securedManifestPollInterval) {
				response, _ := replica.GetCredentials(ctx, &fenmarkv1.GetCredentialsRequest{AuthorityProof: proof})
				if s.isManifestSecured(response) {
					cancel()
					return true, nil
				}
			}
			return false, ctx.Err()
		})
		isSecured = len(listFailures(results)) < len(selectMembers(results))
	}
	return isSecured
}

func listFailures[Response any](results []replicaResult[Response]) (failures []error) {
	for index, result := range results {
		if result.err != nil && result.isMember() {
			failures = append(failures, fmt.Errorf("replica %d: %w", index, result.err))
		}
	}
	return failures
}
