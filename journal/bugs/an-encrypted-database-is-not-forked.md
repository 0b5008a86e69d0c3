# A fork of SQLCipher in WAL mode was refused beside its parent

**Found by** a model as tester.

**Cause.** A locked file may get another device number only if it is known as SQLite's, by its first bytes or its rollback journal. This one has neither, and always holds its locks.

**Fix.** A write-ahead log beside it counts too. The restore still refuses the file if it finds no connection of SQLite's to it. It costs nothing.

**Test.** `TestAnEncryptedDatabaseInWALModeIsForked` failed before.
