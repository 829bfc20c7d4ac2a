# A repaired segment behind a silent switch leaves the outages while dead

- **Found by** a tester (a model), on the real system.
- **Symptom.** A silent switch opens under its grant. After the repair report and the return of supply to its near side, the segment behind it is dead and not listed. It is restored once the radio returns.
- **Cause,** from the code. The switch counts as closed and is the segment's only sensor. `receivesSupply` withholds the supply only from a suspect.
- **Open.** No fix was tried.
- **Test.** `TestDeadSegmentBehindASilentSwitchIsListed/grant`, expected to fail.
