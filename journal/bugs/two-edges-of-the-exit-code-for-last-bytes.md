# Two edges of the exit code for last bytes

**Open.** No fix has been tried for either. Both showed in a tester's jobs that sent 128 KiB and closed, 20 times a second, through forced drains.

**A reset just before the `close`.** Two of twelve direct jobs lost some kilobytes behind code 0. With a look at the socket between the write and the `close`, none of 36 did. So the reset had found it open, and the program never read the error. The cut cannot tell that program from one that will retry, as curl does. A fix must keep a copy of the restored socket, and see whether its error is still there at the `close`. The test is `TestKnownAResetJustBeforeACloseGoesUnnoticed`.

**An end that is not yet confirmed.** Through an egress node, three of six jobs exited with 74 although all had arrived. A worker learns that an upload has arrived only from an answer or from the confirmation of its end, and a suspension waits for neither. A fix would have the egress node's word stored as a [receipt](a-handover-leaves-last-bytes-behind.md). The test is `TestKnownAnUnconfirmedEndFailsAnExitWhoseBytesArrived`.
