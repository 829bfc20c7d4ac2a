# A trip and a falling forecast overload a capacitor's line

- **Found by** `fenmark fuzz`, seed 400192371 (`ratings`).
- **Symptom.** A feeder picks up load at its head. A recloser then trips another of its branches. When the forecast falls to 0.665, the line to a large capacitor carries 344.9 of 340 A.
- **Cause.** The trip removes load, which raises the capacitor's voltage and current. The pickup contributes nothing, by a separate load flow at that scale:

  | state | current (A) |
  | --- | --- |
  | normal, or the pickup alone | 339.44 |
  | the trip, with or without the pickup | 344.89 |

  The auditor checks each forecast step on every feeder that a close has added load to, whether or not the close affects the element.
- **Unavoidable.** The current is the same with no close at all, and only protection has moved a switch. An open could end it only by dropping the feeder's own customers.
  The `overload` alarm is raised, which `TestOverloadAfterATripAloneIsLogged` in `internal/supervisor/execute` shows on a smaller network with closing stopped. The auditor is unchanged.
- **Test.** `TestRegressions/trip-raises-capacitor-current` in `internal/check/fuzz`, expected to fail.
