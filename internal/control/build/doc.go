package build

// Builds keep these rules, beyond those in docs/templates.md:
//
//   - A build's actor is named build-ID. After its worker's death a RUN goes on from its last checkpoint, and after the leader's that step starts
//     again.
//   - The cache serves every build of a tenant, and ignores files' times.
//   - The start command has the ID template-start. A build ends by trying it and the test of readiness. A run that fails either leaves no actor.
//   - A warm template's suspended actor goes with its last tag, and counts as no memory. An actor on the image's id starts afresh.
