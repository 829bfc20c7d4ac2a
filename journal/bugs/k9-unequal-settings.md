# Nothing checked that the settings were equal

**Found by** reading docs/deployment.md, which said so. A leader with a shorter `close_ms` than the plant's takes a close in doubt as settled too early, and which value applied depended on the election.

**Cause.** Each process used only its own configuration.

**Fix.** Replicas send their settings with their health messages, and the leader logs them by replica. Every replica combines its own with all logged ones: the longest `close_ms` and `sense_ms`, the highest load, and for `trip_ms` the shortest as the lower bound and the longest in each upper bound. A single logged maximum was rejected, since it could never be lowered. Refusing to serve was rejected, since a rolling change would lose the majority.

A grant states the replicas' `sense_ms`. A controller uses the longer of that and its own, and reports its own if that is longer. The log holds only the slowest controller, since a list could name all 12,000. Each difference is a problem of the replica in `status`, `/readyz` and the console. A switch's own `close_ms` in the model replaces the setting, so those cannot disagree.

**Cost.** A replica that is down keeps its values in force until it returns or is replaced. One controller with too long a delay slows the estimate everywhere. A new `sense_ms` reissues every grant.

**Tests.** `TestSafestSettingsOfAnyReplicaApply`, `TestLongerSenseTimeOfAControllerApplies`.
