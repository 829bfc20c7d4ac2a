# A restore, or the loss of most disks, loses later entries

Found by a review of the manual (a model), which said that no loss of disks erases a confirmed tag.

**What no fix covers.** The data is gone: a backup has no later entry, and a witness holds only a position.

**Fix.** Nothing acts on the incomplete state. All closing stops, [restored tags](restored-tag-not-enforced.md) and [open switches](restore-counts-silent-tie-as-open.md) are verified anew, and a switch
[whose tag may be lost](known-old-disk-tag-and-hold.md) does not move. Without a restore, a witnessed entry blocks the election. The status names each cause and the way out, and the manual now says "a minority".

**Tests.** `TestSwitchWhoseTagMayBeLostMovesOnlyAfterAResume`, `TestFirstStartOfBareMajorityPollsWitnesses`.
