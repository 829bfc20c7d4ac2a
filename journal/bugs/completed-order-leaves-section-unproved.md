# A transfer that only an order's completion recorded left its section unproved

Found by a tester (a model).

**Cause.** A completion records its open and its close in one step. The section with no sensor is dead between them, and its verdict is pending, so the closed mark fixed it as unproved.
No supply could end that, since a closed mark may precede its close.

**Fix.** A completion attests its closed marks too (`Sighting.attested_ms`). From then on, a lasting supply beyond such a switch is that of the section.

**Why it is safe.** The completion states that the switch is closed, so a fault in the section would have tripped that supply. The supply must follow the attestation, and a fuse or a recloser joins nothing.
A later mark ends the attestation. A located fault still needs its own proof, so a false completion can end only the need for a line test. Older data has no attestation.

**Cost.** One field, and a check every 0.5 s while the section is restricted and supplied.

**Test.** `TestZoneIsRestoredAfterOrdersThatWereOnlyCompleted` in `internal/supervisor/execute/judge`.
