# operator-2: a token that a recovery had lost worked on, and could not be revoked

Found by an independent tester of the operator's tools.

**Cause.** The leader checks tokens against its memory. It read them again only for a `token` command, and threw away what it had read if that command failed.

**Fix.** It reads tokens and quotas again [after each recovery](operator-1-leader-remembers-what-a-recovery-lost.md), and believes each read of the tokens, whatever comes of the change. `node recover` names the tokens that are lost.

**Not chosen.** To write the token back. A recovery that could not ask the leader says that all tokens are revoked, and this one would then have stayed.

**Cost.** Two reads. A lost token still works for the 3 s in which the leader has not looked, unless it is revoked.

**Test.** `TestTheLeaderForgetsTheTokensAndQuotasThatARecoveryLoses` fails without it. The tester's script passes.

**Attempt to break it,** by an independent tester. The first case passes. [The wider trial](operator-1-leader-remembers-what-a-recovery-lost.md) lost a revocation, and that token stayed refused in all three runs. By reading, reads and changes of the tokens take turns, so no older read is believed.
