# A `return_to_normal` event with no feeder did nothing

- **Found by** a tester (a model), in `run` and `simulate`.
- **Showed as** a refused write in the trace, no return, and a run that passed.
- **Cause.** The scenario's rules required neither `bus` nor `feeder`, and the API refuses an empty feeder.
- **Fix.** The event needs exactly one of them, or the file is refused with a message that names it.
- **Cost.** A scenario with neither or both no longer loads.
- **Test.** The table of missing fields in `scenario_test.go`.
