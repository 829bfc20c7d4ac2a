# Raising the forecast to the measured load counted that load twice

Found by a tester (a model). Load rose by 1.3, the operator set the forecast to 1.3, and a pickup was refused at 1.69.

**Cause.** The measured factor multiplied whichever forecast applied later.

**Fix.** Measured load is [absolute](corrected-forecast-blocks-restoration.md). A model change that raises a segment's nominal load lowers its measured scale in proportion.

**Cost.** An excess that is measured at night is no longer projected onto the next day's peak. If it lasts, the next measurement finds it.

**Tests.** `TestMeasuredLoadDoesNotMultiplyAForecast` in `internal/supervisor/execute`, and `TestHigherNominalLoadKeepsTheMeasuredPower` in `internal/supervisor/modelchange`.
