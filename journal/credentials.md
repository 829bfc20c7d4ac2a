# Credentials: a signed manifest outside the log

## Problem

Tokens, replica certificates and field keys must be rotated and revoked while the cluster runs, also while a replica is down,
and a revoked credential must stay revoked. The options were compared on paper; nothing here was timed.

| option | why not |
| --- | --- |
| Files that the administrator copies to each machine | A replica that was down keeps accepting a revoked token until somebody remembers it. |
| Entries in the Raft log | Replicas need the certificates in order to form the majority that would commit them. A restore would revive every credential revoked since the backup, and backups would hold the field keys. |
| An unsigned versioned file that replicas pass on | The first design. A replica that slept through a certificate rotation refuses its peers, and so never gets the file. Accepting the file from any certificate of the authority would let a revoked replica write its own. |
| **The same file, signed by the certificate authority** | Chosen. |

The signature makes the sender irrelevant, so the manifest is the first frame of each peer connection, read before the sender's
certificate is checked against it. It is only ever sent to an accepted certificate, since it holds the field keys. That also
applies to `fenmark admin`, whose first draft would have sent it to a revoked replica that still answered at its address.

The manifest lists accepted certificate serials instead of revoked ones. It stays bounded, and replacement and restore exclude
the old machines without a separate step.

## Costs

- Every change needs the authority's key, so an administrator token alone cannot create a token.
- A replica that restarts in isolation accepts old tokens until it reaches a peer. It has no majority then, so it answers only `GetStatus`
  and `AdminService`'s credential calls.

## Found on the way

- Retiring a key generation deletes its secret, so one early `key retire` would cut off the whole field for good. Replicas now
  record the generation in which each controller was heard, and the command refuses while any lags.
- Rotating the token `admin` overwrites the profile that the tool itself uses. It now first checks that a majority is reachable.
- The replacement test expected the returning old machine to show in `peer_connections_refused`. It did not: it refused its peers' new
  certificates before they could refuse its own, and refusals were counted only by the accepting side. The dialer now counts and logs them too.

## Rotating the authority

The options were compared on paper.

| option | why not |
| --- | --- |
| Stop all replicas and copy new files | It stops restoration, and a restart of all replicas is an unproved recovery. |
| The old authority cross-signs the new one | Clients would go on trusting the old key, which is the one that may be stolen. |
| **The manifest lists the trusted authorities** | Chosen. It reuses the manifest's distribution, and the field is absent until the first rotation, so older signatures stay valid. |

A first sketch changed the signer and the list in one version. A crash between writing `ca.crt` and `manifest.json` then left a replica unable to verify its own manifest, in
either order. With three versions (trust both; sign with the new one; trust only it), `ca.crt` can always be written first. The cost is that `retire` needs every replica.
The console proxy of `up` and the forwarder to the leader had each kept the authority that they read at start.

## Expiry

All certificates expired together and unannounced. After that no replica could restart, and the command that renews them could not connect. The options were compared on paper.

| option | verdict |
| --- | --- |
| Replicas renew themselves | Each would need a signing key, and existing authorities allow no intermediate. |
| Issue a series of future certificates | It is a 20-year certificate in effect, for clients that cannot see a revocation. |
| A daily renewal on the administrator's machine | Chosen, but a timer that nobody enabled would still stop restoration. |
| Holders of the manifest ignore validity dates | Chosen too. The manifest already lists the accepted certificates, and a wrong wall clock no longer splits the cluster. |

Browsers and operators' commands still refuse an expired certificate, so expiries are two weeks apart, and an alarm begins 90 days before.
