# A recovery went by stale lists, and forgot what it had deleted

Both were found by a model as tester, by reading.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| An actor that moved just as `node recover` began was fenced, and a new token revoked | It asked the controllers first, and a group that has only lost an object serves until it is closed | It asks once the groups are closed | `TestARecoveryKeepsAMoveAndATokenFromAfterItsStart` |
| A repetition did not name the objects that an interrupted one had deleted | Their keys were only in the lost reply | The store notes each before it deletes it, until the groups reopen | The second rebuild in `internal/store/recover_test.go` |

An image's removal is printed also after an error or an interrupt. Only a command that is killed within that step leaves one unnamed.
