# A manual switch that gained a controller lost its marked position

Found by a tester (a model) on real processes. A closed manual tie got a controller in the model, which was taken away again before it had reported. The tie then counted as open, and a close energized a confirmed tag through it.

**Cause.** A new controller made its switch open and in doubt, whatever was recorded. A switch in doubt that lost its controller took its normal position.

**Fix.** The recorded position stays, as a sighting that the first report replaces. An open switch is also in doubt until then. If the controller is removed before it reports, the sighting remains.
A controller that has reported cannot be removed while a lost command may have closed its switch.

**Cost.** That removal waits until the controller or its neighbours show the position.

**Tests.** `TestMarkedPositionsOutlastAControllerThatNeverReports` in `internal/supervisor/execute`, and `TestTieThatALostCommandMayHaveClosedKeepsItsController` in `internal/supervisor/modelchange`.
