# A small MTU hung downloads

Found by a model as tester. On a host with an MTU of 1,450, whose network drops larger packets without ICMP, an actor's download got no byte. Its own link always has 1,500, so it offered segments of 1,460.

The worker now lowers the size in each SYN to what its route fits. Giving the actor's link the host's MTU would have made it change in a move.

`TestAnActorAsksForSegmentsThatFitItsHostsLink` reads the size at the far end, and fails without the fix.
