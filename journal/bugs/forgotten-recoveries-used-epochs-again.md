# Forgotten recoveries used epochs again

Found by a model as tester, after [the journal](operator-3-second-recovery-from-one-backup.md) had left it open.

**How it showed.** A store was recovered twice, and the whole cluster then went back to the first backup. The actor ran under a lower epoch than it had had.

**Cause.** Each recovery adds a million, which rests on no clock. A third one saw only the backup and the time.

**Fix.** Something does survive: the operator's `STET_DIR`, without which no recovery runs. Each recovery notes its highest numbers there in `recovered.json` before it opens the store, and passes those of the earlier ones.
The numbers are of all actors together, so each recovery takes a million of the 31 bits: there is room for about 2,000.

**Left.** If that file is lost too, the earlier proof holds: no rule passes any number of recoveries from the backup and the time alone. Skips that a leader makes by itself are not noted.

**Test.** `TestAColdBackupOfAClusterServesOnlyAfterARecovery` now begins with such a note, and checks the next.
