# A template's copy told of lost output

**Found by** a model as tester. It is a regression of keeping a template's logs from its copies.

**How it showed.** Each copy's log began with "skipped about 4096 bytes". And the backup of a copy that had never run brought the template's logs back.

**Cause.** A copy's log begins after the template's, and readers took any such start for dropped output. An export did not say that its generation was a template's.

**Fix.** The copy's first line says what it is, and the export's header has the mark. Neither costs anything.

**Test.** `TestATemplatesCopyAndItsBackupBeginWithTheirOwnLog`.
