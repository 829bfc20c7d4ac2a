# With many tags, `fenmark tags place` deposed each leader in turn

Found by a tester (a model). With 90,000 tags, 40 commands at once caused five elections. With reasons of 2,000 bytes, 99,000 tags took 6 GiB.

**Cause.** Each command polled the whole list, and one turn sorted and built it for every waiting caller. A write's effects sorted and indexed all tags too.

**Fix.** Whole lists are [large reads](list-plans-deposes-leader.md). `ListTags` takes `ids`, which `tags place`, `admin backup` and `admin model apply` use.
The state keeps the tags sorted, and by element. All reasons together are limited to 16 MiB, and a tag with no reason is accepted even then.

**Cost.** That limit: 8,388 tags with the longest reason.

**Tests.** `TestLongListIsWholeAndCanBeFiltered` and `TestEventLoopGetsOneLargeReadAtATime` in `internal/server`, and `TestReasonsOfAllTagsAreLimitedTogether` in `internal/replica`.
