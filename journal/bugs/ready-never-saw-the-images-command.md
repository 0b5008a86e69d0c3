# --ready never saw the image's command

**Found by.** A tester of 13a1cdef.

**How it showed.** With `--ready` and no `--start`, a build with a `CMD` waited five minutes and failed, and one without dropped its base's command.

**Cause.** The trial ran no program, and either flag cleared the base's commands.

**Fix.** Only `--start` replaces them. Without a start command the trial runs the image's own.

**Cost.** With `--ready` alone on a base whose `Cmd` ends at once, such as a shell, actors now end as on that base. `CMD []` clears it.

**Test.** `TestATemplatesCommandsRunWhereTheyAreMeantTo`.
