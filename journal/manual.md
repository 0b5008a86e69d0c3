# The manual, as a newcomer meets it

A model that had not seen the project ran `make demo`, the README's "Use it" and the tutorial, on 8 cores of a machine with a load of about 300.
It then followed a checkpoint and a failover from the architecture's diagrams into the code. Every command worked, and every file and function that the page names exists.

## What stopped or puzzled it

| Where | What | Change |
|---|---|---|
| README, then the tutorial | `stet down` keeps actors, so the README's `web` turned up in the tutorial's `stet ls`. | The README removes it. The tutorial says how to start again. |
| README | Nothing said where `stet up` writes. `curl` mixed its progress meter with the answer. | `STET_DIR` and its default are named; `curl -s`. |
| Tutorial | It needs Go and `python3`, and did not say where the actor's Python comes from. | Said. |
| Tutorial | `stet events` has dates and `commit` lines that the sample lacks. There is a log of an egress node that `node ls` does not list. | Said. |
| `stet inspect` | It says "to be at most 5s old" of an actor that the manual says is saved every 0.7 s. Both are true: 5 s is the limit, and 0.7 s the aim. | The row of `--interval` says so. |
| Layers | The architecture let a layer use those "above" it, and the contributors' page those "below". | Both name the order of the table. |
| A failover's trace | One row stood for steps 2, 4 and 5, and did not say that they are two orders, `Prepare` and `Start`. `steps.go` does not call `Restore` itself. | Two rows, with the functions. `start` and `prepare` have comments. |
| A checkpoint's trace | The diagram has an upload and then a commit, but a small pack travels with its commit. `commitCut` is reached through a callback. | Said. |
| Words | "Voter", "grant" and "host file" were used and not defined. "Twin" linked to a page without the word. `node/sched` pointed to the wrong page. | Glossary and links. |
| Security | What a worker's bundle cannot do holds only on Stet's own store, which the table did not say. | Said. |
| Troubleshooting | "Running actors are not affected" is false if the controllers and the store are both away. | It links to promise 8. |

**Not explained:** one `stet rm` of a small fork took 34 s. The leader logged `kill ... took=34.05s`, and the worker nothing until `instance ended`. In a second run of the tutorial the same step took 0.37 s. Later, 120 such removals at a load of about 130 took 1.3 s at most.

## Runs that the manual no longer names

The manual names versions. This is how its commits were mapped, by the headings of the changelog at each.

| Figures | Commit | Version |
|---|---|---|
| Performance, unless named | 3e6ac60 | 3 |
| A hot actor at full size | 235eed42 | 4 |
| Images and copies | 5cecbc3 | 2 |
| The store's plain S3 requests | Entered at 0b0125ce, before 5cecbc3 | 2 |
| CRIU's suite; 101 programs of random calls, from seed 1081000 | 0ece30b | 4, before its release |
| Real programs; the family of forks, from seed 1063000 | 602a0be | The same |
| Changes to host files | 17353d8 | The same |

At 602a0be, 150 programs of random calls (100 from seed 1061000, and 50 from 1062000) had 12,067 cuts and 2,980 restores. 149 showed no difference from the model, and one stopped at a restore that took 287 KiB too much memory.

Three sentences were about nodes older than version 4, which cannot join any more, and are gone: on images, on the store's commits in one request, and on slow readers.
Where "this release" was written before version 5, as for a change of the store's key, the manual now says 5. That is what it literally said; 4 may be enough.

The long cells of the promises, fidelity and thresholds pages were reworded from their own text. Few of their numbers were checked against the code.

## Halving the reference pages

Nine pages had 34,553 words, mostly rows of special cases. They now keep what a user or operator relies on, must do or is likely to meet.
The rare cases were moved with their wording, and were not shortened, so the repository as a whole has lost far fewer words than the manual.

| Page | Words before | After | Where the rest is |
|---|---|---|---|
| thresholds | 7,243 | 2,514 | `doc.go` of `engine`, `node/capacity`, `node/sched` and `node/restore`. Rules that already stood beside the constants of `control/placement`, `control/lease`, `node/life`, `node/save`, `node/replica` and `engine/policy` were dropped. |
| fidelity | 7,086 | 2,648 | `doc.go` of `engine` and `engine/nest`; [the suites' runs](fidelity-suites-rerun.md#moved-from-the-manual) |
| store | 5,625 | 2,972 | `doc.go` of `store`; [figures and their commands](store-scaling.md#moved-from-the-manual) |
| format | 4,705 | 2,314 | `doc.go` of `snapshot/format` and `snapshot/gc`. The page keeps all that a reader of actors needs. |
| connections | 3,478 | 1,649 | `doc.go` of `node/relay`; [earlier figures](carrying-connections.md#moved-from-the-manual) |
| architecture | 2,402 | 1,437 | The states of an instance were already in `node/life`. |
| states | 1,654 | 1,186 | |
| commands | 1,445 | 772 | `doc.go` of `node/command` |
| glossary | 815 | 495 | The engine's words are in its `doc.go`, and the store's on its page. |

The numbers of the page on thresholds were compared with the constants of those packages. Those of the other pages were carried over, and not checked again.
The moved text follows each file's package clause, so `go doc` does not show it.

## Halving the README and the pages for users and operators

Seventeen pages had 29,100 words, and now have 16,700. The tutorial and the pages for agents' authors and contributors were short already, and hardly changed. No example that a test runs was changed.

| Page | Words before | After | Where the rest is |
|---|---|---|---|
| deploy | 5,092 | 2,806 | Settings that `stet ROLE --help` describes; `doc.go` of `control/index`, `control/revocation` and `control/service`. The changelog has what concerns older releases. |
| cli | 3,960 | 2,049 | `--help`; `doc.go` of `control/service` |
| operate | 3,330 | 1,526 | [Figures of large fleets](fleet-figures.md) |
| api | 3,158 | 1,572 | The `.proto` files; `doc.go` of `control/gateway` and `control/request`; [E2B's tests](sdks.md#e2bs-tests-against-our-python-package) |
| controls | 2,510 | 1,329 | `feed.proto`; `doc.go` of `control/feed`, `control/quota` and `control/service` |
| security, troubleshooting, kubernetes | 3,501 | 2,209 | Mostly said in fewer words |
| monitoring | 1,093 | 523 | Each metric's own description |
| images, templates, secrets, density | 3,647 | 2,265 | `doc.go` of `host/image` and `control/build`; the constants of `node/reclaim`; [what a rule costs](secrets.md#what-a-rule-costs) |
| README | 1,078 | 768 | It no longer summarizes the known issues. Its first screen says what Stet gives, loses and costs. |

What was dropped as said elsewhere was compared with `--help`, the `.proto` files, the metrics' descriptions and the packages' comments. The numbers that stay were carried over, and not checked against the code again.
Some small details have no text now outside the code and this page's history, such as how often an issued certificate is renewed, and how long a half-closed connection may be silent.

## The last 3,000 words

The manual then had 39,100 words. What went next was for the project's developers, or was no figure of this release. All of it was moved, and the manual has about 36,000.

| What | Where it is |
|---|---|
| The checker's instructions, stories and kinds of actor | `test/check/README.md` |
| The commands of CRIU's suite, the real programs and the random calls | `test/fidelity/README.md` |
| Targets and commands whose last runs are of earlier versions | [Their own file](benchmarks.md) |
| Finer rules of placement, storms, slow workers and moves; a tenant's rarer limits; what changes without BTF | `doc.go` of `control/placement`, `control/front` and `engine` |

The promises' second table, of tests' commands, was dropped, since `test/check/promises.md` names the tests of each promise. Cutting the rest would have removed limits that users meet.
