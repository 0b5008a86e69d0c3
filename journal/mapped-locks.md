# Make each mapping from the description that it came from

**Problem.** A mapping holds the open file that it was made from, and with it that file's `flock`, OFD locks and lease, even after every
descriptor is closed. Every JVM does this. Nothing in `/proc` says which description a mapping holds.

## Options

| Option | Verdict |
|---|---|
| Read `/proc/locks` after the pause, and give each lock that no descriptor shows to some mapping of its file | The first version. It knew of four cases that it lost, and had a fifth: see below. |
| Try to take the lock in the pause | The open shows to watchers and breaks leases, and it does not tell who holds the lock. Only reasoned about. |
| Read each mapping's `struct file`, and its inode's locks, with BPF | Chosen. |

The iterator that reads a mapping's flags now also gives its open file, and whether the inode ever had a lock. Only then are the lists
walked. A restore opens such descriptions first and maps through them, so a lock that is taken after the restore behaves rightly too.

## What I had wrong

**The listing is not one reading.** `/proc/locks` comes a page at a time and counts its place by line, so a lock that goes elsewhere on the host
makes it skip one. With twelve actors at once on virtual machines of 4 and 8 cores, the generator lost its lock in 74 of about 400 seeds.
After the change it lost none. I take the skipping for the cause from the kernel's source, and did not isolate it.

**One of the four cases was none.** A mapping in an overlay holds the file of a layer below, so there the lock ends with its descriptor on
Linux itself. The test compares the behaviour before and after a restore.

**Two more came from reading.** A restored mapping of a memfd shared its description with a descriptor that it had never shared it with. And a
twin kept private file mappings, and so their locks, after the actor had let go.

## Without BTF

The listing is read three times inside the pause. A `flock` on a closed file with one mapping can have only that holder, and is saved.
Any other lock on a mapped file is refused.
