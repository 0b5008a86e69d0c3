# E2B's protocol

E2B's packages failed at their first call, and agent frameworks speak no other protocol. The aim was 90% of the npm package's own tests, unchanged, also through moves.
The protocol was read from E2B's repository at 3b5bddd (packages 2.68). Its service was never run, so what that does is inferred from the packages and their tests.

## Where it is served

These options were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| E2B's daemon inside each actor | Its streams would break at a failover, its answers would not wait for checkpoints, and every image would need it. |
| The gateway | It speaks plain HTTP by default, and may not publish a port. A port's host name and a signed URL carry no token to act with. |
| The controller, calling its services directly | A second way past the front, with its own scoping, counting and revocation to get right. |
| The controller, as a client of itself | Chosen. It costs a loopback hop, and one `Inspect` for each call. The Go client's repetitions come with it. |

An access token must be the same on every controller, and a signed URL gives only a hash of it. So it cannot be the tenant's key sealed, and is a MAC of the sandbox and the token's ID.
A controller may call in the name of a token's ID. That way a revocation also ends the access tokens, which a MAC of the sandbox alone would have outlived.

A host name has room for one label, and must lead to a tenant. So a sandbox's ID is a secret name with the actor's ID, by which the leader finds the tenant.

The synchronous Python package polls a watch by an ID. Its last listing is kept in the sandbox, since the next poll may reach another controller.

## What Stet lacked

| Addition | Why the translation could not do without |
|---|---|
| `suspend_at_expiry` | A timer in one controller dies with it. The expiry stays in the head, and `Resume` refuses until there is a new one: clearing it would be a second write that a crash could separate from the suspension. It needs version 5, as an older release would drop the field and remove the actor. |
| A suspended fork | Forking and then suspending would run the copy for a moment, and repeat its effects. A labelled generation dies with its actor. |
| `end_cursor` | `connect` gives only later output. |
| `user` in file calls | Files belong to `user`. |

Commands use `StartCommand`. With `RunCommand`, a server whose client has disconnected would stop after 4 MiB of output.

## Wrong guesses

- File calls first had their user's rights. E2B's tests write to `/0/...` as `user`, so there the user only owns the result.
- The timeout first counted from the creation. A start that took 4 s under load outlasted one of 3 s, and the creation hung on its own suspended sandbox. It now begins once the sandbox is ready.
- The first pause at a timeout crashed each leader in turn, on a map that had not been made. E2B's tests found it before any of ours existed.
- Release 2.68 takes any key. The Python package 2.34 refuses all but `e2b_` and hex digits, so the key is printed in that form.
- `token create` rewrote its file of authorities in place, so a client with an earlier token could read it empty. Our test failed on that in 2 of 10 runs. The file is now renamed into place.

## Results

On local clusters with two workers, on four busy cores. The tests are all files under `tests/sandbox` and `tests/api` that use a live sandbox, but for those of the network's rules, the internet, metrics and git.
Their imports were led to the package from npm, and all names but `*.localhost` were kept from resolving.

| Package | Gateway | Passed |
|---|---|---|
| npm 2.68.0 | Domain and HTTPS | 174 of 179 |
| The same, with a move of each sandbox begun at its creation and 0.7 s after each move: 138 completed | Domain and HTTPS | 173 of 179 |
| npm 2.68.0 | A local cluster's | 163 of 179; 170 since [signed URLs work there](#signed-urls-without-a-domain) |
| Python 2.34.0, synchronous | A local cluster's | 136 of 148. One failed on an error's wording, which has been changed since |
| Python 2.34.0, asynchronous | A local cluster's | 137 of 146 |

The five failures: MCP is refused; two expect a new `boot_id` after a reboot; one needs `sudo`, which the host lacks; one sets `user.e2b.*` by hand.
The sixth, under moves, gives `sleep 2` two seconds after a resumption, and the file was not there yet. The moves' pauses are the likely cause.
Without HTTPS, those for ports and signed URLs fail too. Two of Python's count inotify's events, of which a comparison of listings gives fewer.

PyPI was out of reach. Python's package is the source in E2B's repository from before it needed `connectrpc`, which conda-forge lacks. Its present release has not been run.

**At b3655e5b9,** npm 2.68.0 passed 170 of the 179 again, in one run on a local cluster with two workers, on five cores and with no network but the loopback.
The nine failures are the five above and the four that fetch `https://PORT-ID.localhost`. The runs behind HTTPS, under moves and of Python were not repeated.

Medians of 21 calls from Node were 115 ms for a command, 111 ms for a write and 42 ms for a read, beside a linter on the same cores. A command waits for two checkpoints.
79 MB of output arrived whole through a move.

## Signed URLs without a domain

Seven of the eleven tests that failed only on a local cluster were of signed URLs. Under `E2B_SANDBOX_URL` the package keeps just that URL's origin, so the request names no sandbox.

| Option | Outcome |
|---|---|
| HTTPS on the local gateway, and no `E2B_SANDBOX_URL` | Reasoned only. Every command would then need `*.localhost` to resolve, and with `hosts: files dns`, as in most containers, the C library has no rule for it. |
| One access token for all of a token's sandboxes | Reasoned only. It would not say which sandbox is meant, and would open them all. |
| Try each sandbox with each of its tenant's tokens | Chosen. Anyone can cause that search, so a controller makes one at a time, and none among over 1,000 actors. `TestASignedURLIsSoughtAmongAThousandActors` tries both sides of that bound. |

The run after it passed 163. Seven more fell into three minutes in which no worker on the machine could start a sandbox, and passed when their files were run again.
The other four of the eleven fetch `https://PORT-ID.localhost`. They need a certificate, and a resolver that a cluster cannot provide without changing its host's settings.

## Attempt to break it, by a model that had not written it

It read the translation, the front's `Stet-Token-ID` and the gateway's part, and then ran the npm package on a local cluster with two tenants.

| What broke | Fix |
|---|---|
| [Anyone could make a gateway's calls](bugs/a-gateway-lends-its-certificate.md), and so learn every tenant's URLs | Users' calls go without its certificate |
| By reading: a call's body, of up to 4 MiB, was read before the front had counted anything. So one tenant's stalled calls took a controller's memory without bound | The translation has the front's bounds, with places of its own. That costs a call on a sandbox one more question to the leader |
| By reading: each signed URL read the tokens from the store, in one queue with revocations, and any number could wait there | A controller checks four at a time. No test shows this |
| By reading: a bare word that is no valid name, such as one of 64 letters, was sought in a registry | It is not found |

**What held.** The other tenant's key and access token reached nothing through eight calls on a sandbox, the lists, snapshots and templates, nor with the controllers' own headers.
A revocation ended two commands' streams and a watch within 0.7 s. Of 47 odd or oversized inputs, none gave a 500 or harmed the sandbox. On four saturated cores four refusals took over a second:
1.1 s for 50,000 keys of metadata, 5 s for a write to a directory, 8 s to watch all of `/` and 31 s to list it. Thirty requests at once woke a paused sandbox, and all were served.
Export, import, the feed and `update --outbound` refused the other tenant, nine bad files and eleven bad rules, each within 2.4 s. An import whose token was revoked halfway left nothing.

## One failure of the protocol's test

`TestProtocol` failed once under load, and its message was lost. Reading found no race. These runs had three to six clusters on four cores.

| Runs | Failed |
|---|---|
| As it is | 0 of 61 |
| With one node after another stopped for up to 0.7 s | 0 of 16 |
| Stopped for 1 to 4 s, against a lease of 1.5 s | 5 of 22. Four moves and one upload of 6 MiB reported a failover or an interruption, as the manual says that they may |
| The same with a lease of 5 s | 2 of 16, each in a stop that the load had stretched to as much as 6 or 21 s |

So a worker that stalled past its lease is the likely cause, but that is not shown, and the test keeps its lease. A subtest's failure used to end its parent and remove the cluster under the others, whose errors buried the first. It no longer does.

## Left open

- Under `https://`, ports need a wildcard certificate and names that resolve. A local cluster has neither.
- A controller's death fails the calls that it serves. The gateway could follow commands itself.
- A list reads all of the tenant's sandboxes for each page, since it goes by age and Stet's by name.
- A controller that dies between a resumption and its new timeout leaves the sandbox without one, until the caller connects again. The other order could remove a paused sandbox.
