# A model change was applied twice, or acknowledged and not applied

Found by a tester (a model), through the JSON API.

**Cause.** `ChangeModel` had its own copy of the write path. It never read the `Idempotency-Key` header, and took any earlier change with the
same key for a repeat. A sibling: a change with no difference left no receipt, so its delayed repeat undid a later change.

**Fix.** The header is read, and a repeat goes through `answerRepeat`, which compares the network's digest and the gateways. A change with a key and
no difference logs a receipt. Its `UNSAFE` refusals now name a next action.

**Cost.** An `apply` with no difference appears in the audit log.

**Test.** `TestModelChangeTakesEffectOncePerIdempotencyKey` in `deploy`.
