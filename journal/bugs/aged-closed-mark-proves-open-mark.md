# A reading through an aged closed mark proved an open mark

Found by a tester (a model), on real processes. A transfer by hand was marked before both of its moves. A pickup then
energized a live-line tag.

**Cause.** Compaction had dropped both sightings. The closed tie then counted as a joint that shares its voltage, and
the proved open no longer counted against a tag.

**Fix.** A proof passes no switch that has ever been marked. A tag crosses every normally closed switch that is recorded
as open, unless its holder has attested it.

**Cost.** More marks need an attestation, and a tag beside a lasting transfer by hand needs `--open-fuse`.

**Test.** `TestReadingThroughAnAgedClosedMarkProvesNoOpen` in `internal/supervisor/execute/request`.
