# streams-10: sleep took an actor that waited for an answer

**How it showed.** An actor sent a question, shut down its sending side and waited. It was suspended, and lost the answer. One that had sent much and closed lost the rest.

**Cause.** Only ESTABLISHED and SYN_SENT counted as connected.

**Fix.** Every outward TCP socket counts that is open, or closed with bytes unsent, and so does a relayed connection whose last bytes are still on their way.

**Cost.** A program that keeps a connection which its server has closed, as some pools do, no longer sleeps. That cannot be told from one that has an answer to read.

**Test.** Two more actors in `TestAnActorThatWorksOrWaitsForAnAnswerStaysAwake`, which then fails on 3e6ac60. The case `sleeps-on-half-closed-connection` passes.

**Attempt to break it.** A second look only reran the case, which passes.
