# A host's death cut an upload behind exit code 0

**Found by** a model as tester. A job sent 2.5 MB to a busy server, closed and exited. Its host died during the flush. The actor was "exited (0)", and the server was reset halfway.

**Cause.** A cut held that the program had closed its socket, but not the bytes that had yet to leave. The restored program could not be told. The exit is incidental: any cut after the close did it.

**Fix.** Cuts save the waiting output of an outbound connection whose sending the program has ended, as they do for durable ones. No later byte can exist, so the egress node's verdict is to continue.

**Tests.** `TestWhatAProgramHasSentAndEndedOutlivesItsHost` and `TestWhatAProgramHasSentAndClosedOutlivesItsHost`. The first passed while the tester's case still failed, since a capture skipped an actor without sockets. The second covers that.

**Cost.** While such bytes wait, a cut copies and stores up to 16 MiB more, of up to 64 closed connections. It can wait 20 ms for a closed socket's last packets.

**Left.** A direct connection dies with its host, so nothing can deliver its bytes. Taking no cut during the flush was set aside: a cut between the close and the exit does the same, and it would leave a job's last work unsaved for as long as a far end stalls. A gateway's client is reset, and can ask again.
