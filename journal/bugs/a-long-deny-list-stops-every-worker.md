# A long deny list stopped every worker

Found by a model as tester. `stet init` puts each node's address in `deny`, and from about 110 nodes on no worker started: "no buffer space available".

Each range was a rule, and the kernel's answers to one batch overflowed the socket. Each list is now one interval set, so the number of rules is fixed, and the socket's send buffer grows with the list.
Larger buffers alone would have worked, but each packet would then have met 2,000 rules.

`TestTheDenyListOfALargeFleetHolds` loads 10,000 addresses with repeated, nested and adjacent ranges. It fails without the fix.
