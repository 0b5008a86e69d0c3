package build

// Builds keep these rules, beyond those in docs/templates.md:
//
//   - A build's actor is named build-ID. After its worker's death a RUN goes on from its last checkpoint, or else that step starts again in a new
//     actor, as it does after the leader's death.
//   - The cache serves every build of a tenant, and ignores files' times.
//   - The start command has the ID template-start. A build ends by trying it and the test of readiness. No step runs beside it.
//     A run that fails either leaves no actor, unless that actor's program may have exited.
//   - A warm template's suspended actor goes with its last tag, and counts as no memory. An actor on the image's id starts afresh.
