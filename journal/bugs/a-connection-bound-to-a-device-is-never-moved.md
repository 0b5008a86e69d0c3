# A connection that was bound to a device was never moved

Found by a model as tester. After `curl --interface eth0` through an egress node, every move failed with "a connection does not arrive", and so held up a drain.

A restore joins the actor's socket to the worker's over the loopback, which a socket on `eth0` cannot use. Direct connections and failovers already dropped the option. Now every socket whose peer is the worker's does.

`TestAConnectionThatIsBoundToADeviceIsMoved` fails without the fix. After a move, `SO_BINDTODEVICE` reads as empty on such a socket.
