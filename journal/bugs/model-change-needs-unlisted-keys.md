# After a `key revoke`, a model change left an untouched controller unable to take a grant

Found by a tester (a model): the new neighbour of a replaced controller rejected every grant, so a tag on it was never confirmed.

**Cause.** The key of a link between two controllers was wrapped under the generation that is valid for both, which the neighbour had never been given.

**Fix.** It is wrapped under the holder's own oldest generation, which follows the key if it differs. No neighbour needs a new key file.

**Cost.** One byte for each such peer in a grant.

**Test.** `TestNeighbourOfARevokedControllerNeedsNoNewKey` in `deploy`.
