# A bulk upload dropped and misnamed files

**Found by** a tester of 13a1cdef. `files.write` of several files succeeded, but a name that ended in `\` was written nowhere, and names with `"`, a line break or `\(` became others.
By reading: a numeric user without an account was refused, and the Go client's relative paths began in `/`.

**Cause.** A part whose header `mime.ParseMediaType` refused was skipped. That function takes a backslash for an escape, as httpx and Go write it, but Node and browsers do not.

**Fix.** The form's boundary, or a single backslash, says which kind of writer it has. A part that cannot be parsed fails the call.
So does a name with `%22`, `%0A` or `%0D`: no writer escapes the percent sign, so decoding would misname other files. Owners are looked up as for a command, also for a single file that its user may not write, and a relative path is refused before anything is written.

**Cost.** A file whose name really has such an escape must be written by itself.

**Tests.** `TestEachFileOfAFormGetsItsOwnNameOrIsRefused`, `TestABulkUploadTakesOwnersAsACommandDoesAndOnlyAbsolutePaths`.
