# A bad line of .dockerignore let secrets in

**Found by.** A tester of 13a1cdef. The fixer found the bare CRs.

**How it showed.** After a line such as `obj\Release`, `.env` and `.git` were copied into the template. A file whose lines end in CR alone hid nothing.

**Cause.** The matcher compiles a pattern at its first use, and `Hides` took the error for "not hidden".

**Fix.** Each line is compiled when it is read, and refused with its number. So is a backslash before a letter, which compiles in `secrets\api.key` and hides nothing, and a pattern that is not UTF-8. A CR ends a line, but for the one in `Icon[\r]`. The packages for Python and TypeScript read the file by the same rules before they upload anything.

**Cost.** Files with such lines, which BuildKit would in part accept, must be corrected.

**Test.** `TestALineThatIsNoPatternIsRefusedByItsNumber`, `TestThePackagesSendJustWhatTheClusterWouldCopy`.
