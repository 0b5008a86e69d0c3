# Two names that were not UTF-8 were listed as one

**Found by** a model as tester, with two names in Latin-1. Both had one path, removing that succeeded and removed nothing, and a watch reported writes for ever.

**Cause.** Paths in calls are UTF-8, and a listing put U+FFFD in place of other bytes.

**Fix.** Each such byte is shown as U+10FE00 plus the byte, and the file program turns that back. A name that has one of those 128 characters is escaped byte by byte, so no two names share a path.
That covers listings, links' targets, the keys of metadata, watches, and the scripts with which E2B's protocol gives a file to its user. Every client gets it without a change.

| Not chosen, by reasoning | Why |
|---|---|
| Refuse the listing | One old archive would hide a whole directory |
| A field of bytes beside the path | E2B's protocol has none |
| Lone surrogates, as in Python | Protobuf refuses them |
| `%E4` or `\344` | Ordinary names have those signs, and their paths would change |

**Cost.** A new file cannot be given one of those private characters by a file call, but through its escaped bytes. A command's arguments are not translated, and a worker of version 6 does not know the escape.

**Tests.** `TestEveryListedPathLeadsToItsOwnFile`, and `TestProtocol` in `sdk/e2b`.
