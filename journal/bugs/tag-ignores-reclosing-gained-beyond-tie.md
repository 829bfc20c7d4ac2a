# A tag stayed confirmed when the feeder that supplied it through a tie gained reclosing

A tester (a model) found it by reading.

**Cause.** A model change looked only at the tag's normal feeder.

**Fix.** It looks at every feeder that the tag's reach touches.

**Cost.** More tags are confirmed again after such a change.

**Test.** `TestTagIsConfirmedAgainIfTheFeederBeyondItsTieGainsReclosing` in `internal/supervisor/modelchange`.
