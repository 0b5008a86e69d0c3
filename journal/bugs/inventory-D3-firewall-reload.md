# inventory D3: a firewall's reload left actors unfiltered

**How it showed.** After `flush ruleset`, an actor reached its host, private ranges and what `--outbound` forbids: for 0.25 s, or for as long as its worker was down.

**Cause.** All filtering was in nftables, and a namespace without rules passes everything. A worker that started after a flush also put its own table back before it knew the actors' restrictions.

**Fix.**

- A program on each link replaces the source of all that an actor sends with a multicast address, and drops what is not IPv4 from the actor's address. The kernel routes no packet with such a source, and only the worker's rule replaces it.
  The address has the same checksum as the actor's, so the program mends none. The fence's program now passes packets on to it.
- When its table is missing, a worker first closes the links that it has not opened itself. Each opens when its actor is admitted, after its restriction.
- The worker's table goes in last, in a transaction that fails if another flush has come since the first step.

**Only reasoned about.** A table with the flag `owner` survives a flush only while its process lives, and with `persist` it can be flushed again after that. `rp_filter` depends on settings that others change.

**Cost.** One more filter at each `Connect`, and a few instructions for each packet; neither was measured. While the rules are missing, actors' packets are lost.

**An actor's own table.** The fix's author noted that removing only `stet-N` lifted `--outbound`. A restricted link's group, which the worker's rule makes the source, is now a multicast address too, and only `stet-N` replaces it.
That costs one rule. `TestRemovingAnActorsOwnTableLetsNothingThrough` fails without it. A table that is emptied and not deleted stays so, with its actor cut off, until the worker restarts: reading every actor's rules four times a second would cost too much.

**Single rules.** The same author noted that deleting the refusals of `stet-N` by their handles lifted `--outbound`: the first rule had already made the source good.
Now only an allowed range leads to that rule, and each refusal replaces the source in the rule that refuses. So no set of deletions lets more through. It costs one chain, and no rule.
`TestDeletingAnActorsOwnRulesLetsNothingThrough` failed without it.

**What is left.** Whoever edits the worker's own table, `stet`, can take out its refusals of the host and of private ranges, as root can add a rule that accepts. That does not lift `--outbound`.

**Tests.** Those in `internal/node/network/reload_test.go`, and `TestTheFenceLetsNothingPastAMissingFirewall`. All fail without the fix.

**Attempt to break it.** It held on a worker of 3e6ac60 that was replaced in place under running actors: `TestUpgradeInPlaceKeepsActorsConnectedAndFiltered` with `-old`. They keep their network and their refusals, and three flushes let nothing through.
With 3e6ac60 on both sides, datagrams reach the host. A link that the old worker only kept for forwarding gets no new program, but no actor is behind it. The program needs nothing of the kernel that the fence did not.

**Attempt to break it,** by an independent tester, for an actor's own table. It held. The table was deleted 30 times, before and after a restart of the worker, while the actor sent 200 datagrams a second to a forbidden address.
None arrived, and its allowed traffic came back each time. Such an actor's connections also lasted through moves, drains and restarts.

**Attempt to break it,** by an independent tester. The change for single rules held in plain use. Actors with no restriction, one range and `--outbound none` tried TCP, UDP and fragmented UDP to an allowed and another address, and served a published port.
All answers were those of 3e6ac60, also after a restart of the worker, a move and a resumption. A restricted actor was also moved from a worker of 3e6ac60 to a new one with its connections open.
