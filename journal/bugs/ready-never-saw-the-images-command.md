# --ready never saw the image's command

**Found by.** A tester of 13a1cdef.

**How it showed.** With `--ready` and no `--start`, a build with a `CMD` waited five minutes and failed, and one without dropped its base's command.

**Cause.** The trial ran no program, and either flag cleared the base's commands.

**Fix.** Only `--start` replaces them. Without a start command the trial runs the image's own.

**A wrong first fix** also kept a base's bare shell or interpreter, which ends at once, so `--ready` alone failed on most bases. A tester found that. Those are dropped as before, by a list of names: one word is no sign, as `redis-server` shows. A command that ends during the trial no longer fails the build, as it does not fail `run`.

**Tests.** `TestATemplatesCommandsRunWhereTheyAreMeantTo` and `TestATestOfReadinessAloneDropsOnlyABasesPrompt`.
