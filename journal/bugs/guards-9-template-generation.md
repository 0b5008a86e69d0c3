# A tenant could fork a template's older generations

**How it showed.** `Fork{template, generation: 1}` gave a key that had been deleted before the sharing.

**Cause.** Only the command line refused that pair. There were two siblings: a running template's newest generation can be older than the sharing, and a fork that waited for its turn did not look at `shared` again.

**Fix.** The pair is `invalid_argument`. Sharing takes a checkpoint first. A fork reads the template again under the head's turn, which an update needs too.

**Cost.** Sharing an actor that cannot be saved fails. A template's fork reads one more head.

**Test.** `TestATemplateGivesNothingFromBeforeItWasShared` fails on 3e6ac60. The case fails there and passes now. No test forces the race with the end of a sharing.

**Attempt to break it.** A second look had a tenant fork a running template, and read all that the copy offers. It has one generation, and no deleted file. But it has the template's logs and events, and its detached commands, also from before the sharing. Those are part of what the template holds when it is shared, so the manual now names them. The case passes.
