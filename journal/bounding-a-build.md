# Bounding what a recipe costs the leader

The leader parses and plans tenants' Dockerfiles with BuildKit's libraries, which assume a user who harms only themselves. [24 KB took 1.8 GiB](bugs/a-small-dockerfile-filled-the-leader.md).

| Option | Built | Why, or why not |
|---|---|---|
| A lower estimate for each word | No | That was the old design. A thousand instructions multiply any bound that an ordinary word fits in |
| A child process under `setrlimit` | No | It would also bound what nobody has thought of. But a build reads its recipe twice, the plan would have to be serialized, and the error could name no line |
| One budget for the recipe, charged as each variable is read | Yes | It is the same on every machine, and names the line |

The lexer cannot be cancelled, so the table of variables stops it by a panic, which the caller recovers. Returning empty values is not enough: the lexer would still compile the pattern that it has gathered.

The first guess was that only expansion needed a bound. Then 21 shapes of up to 1 MiB were timed, each repeating one construct. Twenty took at most 1.2 s on a busy machine.
A chain of `ONBUILD` took over a minute, in `instructions.Parse`, and is now refused before that. The parser also lexes variables while it looks for here-documents, so their nesting is bounded before it runs.

Since another such shape may exist, a tenant has one recipe read at a time, and a build that five leaders in a row do not outlive is given up.
