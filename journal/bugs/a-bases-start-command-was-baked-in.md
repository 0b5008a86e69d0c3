# A base's start command was baked into a template

**Found by.** A tester of 13a1cdef.

**How it showed.** `FROM` a template with `--start` ran that command beside the steps. The key that it made was in the new template, and so in all its actors.

**Cause.** A build makes its actor by an ordinary `Run`, which starts any template.

**Fix.** `Run` leaves the actor of a build under way to that build. The cache's keys have a version, so that no step that was made beside such a command is used again.

**Cost.** Each recipe is built once more from its start. Templates that exist keep what was baked in, until they are built again.

**Test.** `TestATemplatesCommandsRunWhereTheyAreMeantTo`.
