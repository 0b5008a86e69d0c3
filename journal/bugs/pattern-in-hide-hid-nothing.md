# A pattern or a relative path in `hide` hid nothing

**Found by** a model that read the code.

**Cause.** Each entry was taken as a path from the worker's directory, and one that is missing is no error, since it may come later.

**Fix.** A worker refuses to start with an entry that names nothing and is relative or has `*`, `?` or `[`.

**Test.** Two rows in the table of mistaken settings in `cli/config`.
