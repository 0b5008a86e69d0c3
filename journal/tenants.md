# A tenant is a prefix of the actor's name

## The problem

Tenancy has to survive a rebuild of etcd from the store, and an upgrade in which old nodes rewrite heads. An old node drops the fields of a spec that it does not know.

| Option | Result |
|---|---|
| A field in the spec | Reasoned only. One commit by an old worker would hand the actor to the default tenant, unless old workers were barred. Every lookup and listing would need the field too. |
| Only in etcd | Reasoned only. A rebuild loses it. |
| `TENANT/NAME` as the name | Built. The scheduler, the heads and the rebuild did not change. The slash was never valid in a name. |

## One place

`controller/access.go` lists the calls that a token may make, and an interceptor qualifies every field called `name` or `new_name` before a handler sees it.
A new call is therefore an admin's until it is listed, and a listed one cannot name another tenant's actor. Checks in each handler were the
alternative; one that is forgotten is then open. The test takes the procedures from the protobuf registry, not from a list.

## Tokens

They are one object in the store, which the leader reads once in its term; other controllers ask the leader on each call. So a revocation holds at once, and
an unknown token costs no read of the store. One object for each token would let strangers cause reads. Signed tokens would need a list of revocations
all the same. Both were only reasoned about. A secret has 200 random bits, so a plain SHA-256 is enough.

An old leader would take a call that a new controller passes on for an admin's. So a call goes only to the leader that vouched for its token, which an old one cannot do.
