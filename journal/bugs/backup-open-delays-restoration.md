# A backup open made restoration miss 30 s

**Symptom.** With switches of 12 s and one fault, a healthy segment returned after 36.5 s, and not 24.5 s.

**Wrong guess.** The planner's division into sections was suspected. Its prior is zero for a single fault.

**Cause.** A stuck switch shows only at the end of its travel, so the next switch [opens as a backup](backup-isolation.md) at once. Its close then follows the tie's.

**The limits conflict.** Until the travel ends, the stuck and the working history look alike. The first needs the backup to start at once, for isolation within 14 s. The second then needs three travels, 36 s. A dead close is no faster, since the tie must wait for it.

**Fix.** No backup opens if the three travels exceed 30 s. A working switch is far likelier, and protection keeps the fault dead meanwhile. Switches of up to 9.5 s behave as before.

**Test.** `TestBackupOpenNeverMakesRestorationLate`.
