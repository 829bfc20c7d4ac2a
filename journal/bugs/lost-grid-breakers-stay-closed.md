# The breakers of a lost grid stayed closed

Found by a developer (a model) in `bench grid-return` at 25,000 feeders. At most 15,600 breakers opened before the batteries ended. In an audited run, sources then returned above their ratings.

**Cause.** An open followed the planning of its feeder, and that followed the logging of the feeder's 40 dead segments. The leader logged about 300 feeders a second.

**Fix.** Under such a backlog it opens a breaker on that breaker's own status, before the feeder is logged or planned. [The design](../breakers-first.md) has the figures and the options that lost.

**Cost.** A breaker can be open, and its plan applied, before its feeder is listed among the outages.

**Test.** `TestBreakersOfALostGridOpenBeforeTheBacklogIsLogged` counts the opens that precede the logging of their outage, and audits the run.
