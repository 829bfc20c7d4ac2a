# A dead standby transformer changed the load flow

Found by a tester, which is a model, on real processes. `powerflow` counted its no-load loss, and gave its added bus as the lowest voltage.

- **Cause.** The importer energizes a standby transformer so that it can be a backup.
- **Fix.** One that is open at both ends has no no-load loss, and the lowest voltage omits the bus of a source that supplies nothing.
- **Cost.** A standby source's loading omits its no-load loss.
- **Test.** `TestDeadStandbyTransformerChangesNoResult`.
