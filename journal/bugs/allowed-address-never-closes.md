# An address that an allowed name has given never closes

**Found by** a model that read the journal. It is open: `TestKnownAnAddressStaysOpenWhenItsNameHasMovedOn`.

**Attempt.** I had each answer close the addresses of its name that it lacked. That test then passed. But a name that gives a few of its many addresses at a time, as load balancers do, had its open connection reset by the next lookup.

Sparing connections would still break a program that keeps its first address, as nginx does. No timer can tell the two apart either: an address that is out of the rotation for now, and one that has gone to a stranger, give the same answers.

**Other sites at the address.** Under TLS the `Host` is encrypted, and need not be the name in the handshake. So only a proxy that ends TLS, with a certificate that the actor trusts, could tell them apart. That would be a new feature.
