package command

// These notes list the rare cases that docs/commands.md leaves out.
//
// # Readers
//
// stet exec passes on SIGINT and SIGTERM, and waits two seconds for the command to end, or up to ten more for the signal to
// arrive. Another signal, a second or more later, ends it at once. A signal that also ends the program which feeds exec, as
// Ctrl-C does in a pipeline, arrives before the end of the input. Attaching with exec displaces whoever was attached that way,
// and goes on with the output that nobody has had. What an exec had written and not yet confirmed when it was cut off comes
// again. Any number of command logs and command wait can look on. A command keeps to the pace of its owner: the exec or
// RunCommand that is attached, or the package's handle that started it. An onlooker that falls behind is told how much it has
// missed.
//
//   - A command of exec or RunCommand that nobody reads waits after 4 MiB of output, so any amount arrives whole. Onlookers
//     take it further once its owner has been away for 10 s. exec removes it when it has the exit code.
//   - A command of exec -d or StartCommand that nobody reads runs on: at once if it has had no owner, else once that has been
//     away for 10 s, and also past an onlooker that takes nothing for 10 s. The newest 16 MiB are kept. It stays until command
//     rm.
//
// If exec has missed output that is no longer kept, it passes on the rest and then fails, unless it has a terminal.
//
// A command with -d or --session outlives its caller. Any other is hung up: its process group gets SIGHUP, its streams are
// closed, and it is removed. If it writes to them after that, as a shell does to report a child's end, it gets SIGPIPE. That
// happens at once if the output of exec is closed, as by | head. If the caller just vanishes, it happens after a minute without
// a reader, or after two seconds if a new command needs its place. A caller that is only slow keeps its command.
//
// # Limits and defaults
//
// A session name that is in use starts nothing. With the same arguments, -e, -w and -u you get that command; with others, or
// once a background command has ended, an error.
//
// An actor has up to 255 running commands, and four if it has used up its share of its worker's disk. Of those that have ended
// it keeps 256, with up to 64 MiB of output. Those whose exec or RunCommand has had the exit code go first, and then those that
// ended first. For a minute it also keeps any whose owner has yet to come for the rest. A process that a command leaves behind,
// as with nohup server &, stays in the actor. What it then writes to the command's output is thrown away. Such outputs use the
// places of commands, and if a new one finds none, the one that has been silent for longest is closed. A terminal is hung up
// when its command ends.
//
// If the actor's working directory has been removed, a command that names none runs in its user's home, or else in /. If over
// two of the actor's threads want each of its processors, a command has the nice value -20 for its first second, and a file
// call for a minute.
//
// # After a failover
//
// Once the command has ended or the actor has exited or been removed, output that was held for a cut comes at once.
//
//   - If a restored command writes something else, ends early, or is silent for 15 s before it has caught up, its reader gets a
//     warning, then all that it has written since the restore. After a rollback past a move, a suspension or another restore,
//     that is all of its output.
//   - A command that began after the restored generation gives not_found, also if an earlier command with its name is back.
//     After a failover, but no rollback, RunCommand and the packages' run start it again. So does exec, unless it has a
//     terminal, or has passed on output or a signal.
//   - Unless the call is durable, it fails instead if, between the cut and its start, any command has ended, been removed or
//     begun in the background, or a file call has changed something. It also fails if it does not give the command's started,
//     as the packages do not once they have lost their controller, or if a worker of release 7 had started the command.
//     A file call that only reads is always repeated.
//
// With Interrupted to call, the Go client's Exec fails after a gap only if Unbroken is set.
//
// A worker process that is killed while its host lives on loses no input or output. If its stet-copier is killed too, in a
// write, further input is refused, since it might be doubled. A signal that the worker was sending at that moment gives
// aborted, and may have arrived.
//
// # Repeated writes
//
// A write with an offset and no request_id cannot be repeated: it gets aborted if the command has taken more than that. A
// command remembers its last 1,024 writes, and 1,024 older ones that were repeated, since another attempt may still be on its
// way. It refuses with aborted a write that could be the repetition of one that it has forgotten. It knows that a write is new
// if:
//
//   - its offset shows that;
//   - or its Stet-Waited shows that, or it has Stet-Attempt: 1, and its id is not in a filter of all earlier repeated writes.
//     That filter has false matches after some ten thousand.
//
// A write with the header Stet-Reusable counts as repeated; the Go client sets that if you give the id, since you may pass it
// to another call.
