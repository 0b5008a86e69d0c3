# An exception in .dockerignore let hidden files in

**Found by.** A tester of 13a1cdef.

**How it showed.** After `**/.env`, the line `!app` brought back `app/.env`, which BuildKit leaves out.

**Cause.** `Hides` asked `MatchesOrParentMatches`. BuildKit goes down the tree with `MatchesUsingParentResults`, where an exception counts only where something was hidden. The two packages knew only plain patterns after the last exception, and uploaded all else.

**Fix.** `Hides` makes BuildKit's calls. The packages follow the same rule, and a test compares both with it on 300 files.

**Cost.** The packages refuse POSIX's named classes, and `*` or `?` inside a class.

**Test.** `TestFilesAreHiddenAsBuildKitHidesThem`, `TestThePackagesSendJustWhatTheClusterWouldCopy`.
