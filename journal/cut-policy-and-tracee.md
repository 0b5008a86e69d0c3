# One policy for a cut, typed pids, and the split of tracee

Three changes of structure, none meant to change behaviour. Counts leave out tests.

## What was wrong

- Host and actor pids were both `int`. Nested pid namespaces would add a third meaning.
- Three retry loops nested: `saveBegun` (lost pages), `takeCut` (10 s) and `Tree.Cut` (2 s). They steered by errors that wrapped one another and by
  state in three structs of two packages. `enginetest` had its own copy of the middle loop, without the flush's rule or the waits. Only a real actor could test the whole.
- `tracee` had 9,981 lines, and `Thread` 128 methods.

## Pids

`base/pidns` has `HostPID` and `ActorPID`. It lies in `base` because `cgroup`, `sandbox`, `share` and `command` hand pids to the engine or take them from it.
The name `pid` would be shadowed in most functions, and `ns` is a variable in `sysv`. Both types are integers to CBOR and JSON, so nothing stored has changed.

Changing a few fields and following the compiler would have taken many rounds, and invites a conversion wherever it complains, which hides the very mix-up that the types are for.
A throwaway program inferred the types instead: each `int` in a declaration was a node, each assignment, comparison or argument an edge, and a dozen fields were seeds.
It printed any path from a host seed to an actor seed. The first run typed every descriptor as a host pid. The leaks were places where one `int` has several meanings:
the words of the ptrace server's messages, a ptrace request's result, a reader of kernel columns, and `[2]int{tid, fd}` as a map key, which is now a struct.
With those cut there was no path, so **it found no place where the two were mixed up**. It does not see through `any`: an injected call still takes a pid of either type.
169 files changed, and about 50 declarations and conversions needed an edit of their own.

## The policy

| Layout | Why not, or why |
|---|---|
| The loop in `node/actor`, and the engine offers one attempt | `enginetest` would keep a second loop, so the engine's tests would not run what ships. The cutting lock and the watch on shared memory last across attempts, and would have to be exported. |
| One flat series of attempts | Simpler, but another behaviour. The actor is slowed for its flush, and servers are stopped late, until a 2 s loop ends, and four thresholds count those loops. |
| **`Tree.Cut` runs the plans of a state machine** | Chosen. The 2 s loop lives on as a state, a burst. The actor supplies four steps: `Before`, `Stopped`, `After` and `Save`. |

"Round" was the first name for a burst, but copying ahead has rounds already.

`obstacle.Kind` is flat, and an `Obstacle` adds threads. It is still carried in an error, as obstacles arise deep in a capture and two can be joined, such as a late flush and a long pause.
So the policy asks whether an error has a kind, and not which one it is. `ErrAdapting` was a decision in the guise of an error, and is now a rule in `learn`.
`engine.ErrFrozen` and `tracee.ErrDebugged` stay: callers outside cuts test for them. All messages are as they were.

The traces were recorded from the new code and read against the old code and `docs/thresholds.md`. No program compared the old loops with the new.
They show two things that were there before, and are kept:

- A routine checkpoint that is refused for earlier failures still goes through some 17 empty bursts in its 10 s. That costs no pause, and is what lets a probe come due.
- Each failure other than a slow stop or a woken sleeper counts towards an attempt that stops all sleepers, even a late flush or state that cannot be saved.

Small differences: the flush's time now includes marking the logs; a tree's `Close` ends the wait between bursts; a full disk sheds the stage after each burst that meets it;
and `enginetest` waits between bursts as a worker does. What `memory` has learnt of long pauses stays there, since it comes from its own measurements.

## tracee

The plan was `stop`, `inject` and `restart` below a `tracee` with the transport. But stopping and driving a thread through a call both read and write its private state
(`state`, `lost`, `settled`, `nudged`, its tracer), and each calls the other: a stop makes calls to map a continuation, and a call stops a sleeper.
Packages for them would need all of that exported. So those stay together, and what needs no such state has gone **below**:

| Package | Lines | Seam |
|---|---|---|
| `tracee` | 7,035 | `Thread` has 91 methods |
| `tracee/restart` | 2,003 | A view of one thread, and an interface of nine methods for its process |
| `tracee/ptrace` | 693 | Lists of operations |
| `tracee/inject` | 290 | Calls in, bytes out |
| `tracee/amd64`, `tracee/seccomp` | 212, 66 | Plain values |
| `hostproc` | 264 | A pid |
| `memory/cow` | 504 | One function, from saved pages and a lineage to a plan |

The tag's bits and the tables of calls are private to `restart`; the rest asks questions such as `FailsOnStop`. Reading a socket's timeout no longer refuses
one of the worker's last descriptors, which it holds only for that moment. `ptrace.AfterRequest` and `ptrace.ServerPatience` are exported only for `tracee`'s tests.

Not done: `tracee` still has debuggers, interception and sleepers. Carriers, layers and seams stay in `memory`, since they work on its saved mappings, which would have to move first.

## Names

| Was | Is |
|---|---|
| deputy; its estate, ward and guardian | ptrace server; `servedGroup`, `servedThread`, `serverTracer` |
| sequel | continuation |
| grip | `heldFile` |
| escort, charge | `Intercept`, `interceptor`, `intercepted` |
| plot, bond | carrier, `sharedSet` |
| company | contacts; the stored key is still `n/company` |

Older entries in this journal keep the old words.
