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
| npm 2.68.0 | A local cluster's | 163 of 179 |
| Python 2.34.0, synchronous | A local cluster's | 136 of 148. One failed on an error's wording, which has been changed since |
| Python 2.34.0, asynchronous | A local cluster's | 137 of 146 |

The five failures: MCP is refused; two expect a new `boot_id` after a reboot; one needs `sudo`, which the host lacks; one sets `user.e2b.*` by hand.
The sixth, under moves, gives `sleep 2` two seconds after a resumption, and the file was not there yet. The moves' pauses are the likely cause.
Without HTTPS, those for ports and signed URLs fail too. Two of Python's count inotify's events, of which a comparison of listings gives fewer.

PyPI was out of reach. Python's package is the source in E2B's repository from before it needed `connectrpc`, which conda-forge lacks. Its present release has not been run.

Medians of 21 calls from Node were 115 ms for a command, 111 ms for a write and 42 ms for a read, beside a linter on the same cores. A command waits for two checkpoints.
79 MB of output arrived whole through a move.

## Left open

- Under E2B's names, ports and signed URLs need a wildcard certificate. A local cluster has none.
- A controller's death fails the calls that it serves. The gateway could follow commands itself.
- A list reads all of the tenant's sandboxes for each page, since it goes by age and Stet's by name.
- A controller that dies between a resumption and its new timeout leaves the sandbox without one, until the caller connects again. The other order could remove a paused sandbox.
