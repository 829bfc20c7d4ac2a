# Clients keep trusting a retired authority

Found by a tester (a model) on real processes.

**Steps.** Take a backup, and copy the cluster directory. Run `authority add`, hand out a profile, and run `authority retire`. Stop the replicas, restore the backup from the copy, and start the result at the same addresses.

**Seen.** A client with that profile sends its token to those replicas, and prints their tags. A profile handed out after `retire` refuses them.

**Likely cause.** The first profile trusts both authorities. Neither `retire` nor the docs ask to hand out `ca.crt` and the profiles again.

**Open.** `TestAuthorityRetirementAsksToUpdateTheClients` in `deploy`, which checks only the command's output.
