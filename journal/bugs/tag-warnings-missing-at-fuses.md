# Two warnings about a tag were missing behind a fuse

Found by a tester (a model) in a browser. A fault behind a fuse, under a live-line tag, raised no danger. Attesting a fuse removed "is LIVE" from the tag's effect.

**Cause.** The danger needed a located fault, and the segments of a lateral incident with several candidates have none. The attestation's effect replaced that of the tag.

**Fix.** `live_line_fault` also covers a segment that a candidate suspects, and a doubtful one. The attestation's effect is added to that of the tag.

**Cost.** A crew is also called when a sibling of its fuse has blown. Nothing tells the two apart until an inspection.

**Test.** `TestFaultBehindAFuseUnderALiveLineTagIsADanger`, `TestAttestationKeepsTheWarningOfALiveSegment`.
