# Sharing an actor shared its logs and ended commands

**Found by** a model that read the manual's limits.

**How it showed.** A tenant's copy of a template listed the commands with which the admin had prepared it, with their arguments and output.

**Cause.** A fork's first generation is its parent's manifest, which has the logs.

**Fix.** The copy's head marks that generation, also through forks, rollbacks and restarts. A controller replays no log of it. A worker begins the logs after their saved ends, so that the first commit discards them, and drops the ended commands.

**Not chosen.** Clearing them in the template: its owner would lose them.

**Limit.** Nodes of version 5 ignore the mark. A command that still runs is copied with its output.

**Test.** `TestATemplatesCopyHasNoneOfItsPast`.
