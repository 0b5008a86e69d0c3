# Applying layers

The library applied a layer as one stream. The OCI specification says that a whiteout hides only what lower layers hold, wherever it stands, and one pass cannot know that:
a late opaque whiteout deleted the layer's own files if their directory had no entry, and a plain one always did.

Each layer is now read and verified into two spools on the image's disk. Stet applies the whiteouts, the library the rest, and a last pass over the headers corrects what the library leaves:
stale and inherited extended attributes, capabilities lost at a hard link, and times outside 1970 to 2262. That writes each layer once more, and is done once for an image.
Fetching a layer twice would cost more, and a whole unpacker of our own would repeat the library's care with links.

Mke2fs 1.47.0 keeps 32 bits of each time. Setting them with `debugfs` would put tenants' file names into a script that runs as root, where a line break starts a command.
So each file's time is replaced by an index before `mke2fs` runs, and the inode tables are patched afterwards. That needs no names, and works with any version.
