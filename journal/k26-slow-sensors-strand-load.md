# With slow sensors, a healthy segment stays dead

Found by randomized simulation. With `sense_ms` 200 and `open_ms` 10, events that follow each other closely cannot be ordered. [retests](retests.md) has the likely cause.

**Open.** No fix has been tried. The cases `slow-sensors-after-failed-test` and `slow-sensors-after-unknown-supply` in `internal/check/fuzz` are expected to fail.
Each is a passing case with only those two settings changed, and was not traced.
