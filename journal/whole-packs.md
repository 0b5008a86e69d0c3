# Committing a spool's dense packs as they are, and large packs on S3

## Problem

A burst crossed its owner's link three times: to the follower, to the store, and to the follower again as the commit's packs. The follower then held it twice, and decoded it into the mirror twice.
On a cloud's S3, packs of 4 MiB also made puts most of the bill.

## Which packs go whole

| Option | Verdict |
|---|---|
| Every pack of the spool | Rejected [before](one-save-path.md): three tenths of a hot actor's are dead, and a small actor's 43 cuts would be 43 puts |
| **Large ones that are 85% live** | Kept. They keep their keys, as each is encrypted by its key. The rest is copied as before |
| The follower makes the commit's packs itself | Not built. Nonces are random, so the bytes would differ |

**A key is stored once.** A failed commit's packs are deleted, and that deletion could land after a second upload of the same key. So a writer offers each key once, and never one of an earlier worker's. The second attempt copies the pages.
For the same reason a takeover stores no pack under its own key: the dead owner may have tried that key, and its deletion may still be on its way.

A spool's keys used to bear the next epoch's number. They now have the writer's own prefix and a mark, so that collection treats them like any others.
Our first mark was `s12`. Package `keyring` takes a name without a plain number for a series of its own, so a fork would have inherited one key for each pack. We saw that only by reading, and it is `s-12`.

## What it gains

An actor wrote 405 MB that compress to 321, on three busy cores. Each build ran three times, in turn.

| | abb1fb0d | With whole packs |
|---|---|---|
| The follower's disk, MiB | 613 | 307 |
| The owner's processor time, s | 3.1, 3.3, 3.6 | 3.0, 3.1, 3.2 |
| The follower's, s | 1.4, 1.5, 1.6 | 1.6, 1.7, 1.7 |

We expected more of the processor time. Whole frames were already copied without decoding, so only a decryption, an encryption and one sending went. The follower pays a copy more, as a pack that was in its memory goes to the disk once it is stored.
The disk was watched for 28 s. By reading, the old build drops its second copy after a minute.

## Large packs

Where requests are billed, a commit's packs have up to 32 MiB and a spool's 16. The window of uploads may grow to 256 MiB there, since one request carries under 100 MB/s. A narrow link still shrinks both.
By arithmetic 16 MiB would have left the fleet's bill at $3.7M. `BenchmarkTheBillOfS3` gives these for one agent and minute, from one run each:

| Agent | | Puts of packs | Swaps | Reads of packs | MB put | MB read |
|---|---|---|---|---|---|---|
| Typical | [Before](followers-on-s3.md#the-bill) | 18 | 2 | 39 | 66 | 61 |
| | Large packs | 4 | 2 | 32 | 67 | 60 |
| | And reads of 16 MiB for the packs that a commit empties | 4 | 2 | 6 | 66 | 67 |
| Hot, of 64 MiB | Before | 8.8 | 0.5 | 0 | 34 | 0 |
| | Large packs | 2 | 0.5 | 0.7 | 34 | 0 |
| Idle | Either | 2 | 2 | 0 | 0.03 | 0 |

[The manual](../docs/operate.md#cost) scales those to the fleet, and gets $3.1M to $3.6M against a target of $3.3M. The range is the size of a full-size hot actor's packs, which was not measured.
Idle actors are now three tenths of the bill. Their pack could ride in the head, which would halve that, but needs a new format.

The bytes between zones are counted by the worker that receives them, from a header. The store's are not counted: its commit streams and its peers' calls would need a counter on each connection.
