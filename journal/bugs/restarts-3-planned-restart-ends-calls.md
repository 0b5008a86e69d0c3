# restarts-3: a planned restart failed the calls under way

The same fault as [streams-5](streams-5-planned-restart-fails-commands.md), which has the cause, the fix and the test.
