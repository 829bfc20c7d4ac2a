# `config.json` could not name a substation of a later model

Found by a tester (a model) on real processes. After a model change renamed a substation, the corrected setting stopped the replica with status 2.

**Cause.** The configuration is checked before the log is read, against the first network.

**Fix.** A replica lists the substations of every model that it has applied in `substations.json`, and a new directory gets those of the cluster directory's model. A misspelled id is still refused. A replica logs a warning for a setting whose substation the model lacks.

**Cost.** The setting can name a new substation only after the model change.

**Test.** `TestConfigurationNamesASubstationOfALaterModel` in `deploy`.
