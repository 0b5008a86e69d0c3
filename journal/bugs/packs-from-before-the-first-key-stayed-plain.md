# Packs from before a cluster's first key stayed plain

**Found by** a model that searched an upgraded cluster's store for secrets.

**How it showed.** A file that an actor had written before the key, and never changed, stayed in plain text for the actor's whole life.

**Cause.** Only changed pages were stored again, and compaction took only packs that were mostly dead.

**Fix.** A writer that has keys notes the actor's plain packs as it begins. Compaction empties those whenever it has nothing else to do, 32 MiB at a time, and collection removes them with their last generation.

**Cost.** One more upload of each such actor, at compaction's low priority, and up to twice its stored size until its history has turned over. Each writer begins with one pass over its index.

**Left.** An actor that is never started again stays plain, and so do labelled generations. So do a parent's packs in its forks: each fork could only make a copy of its own, and a template's thousand copies would fill the store.

**Test.** `TestCompactionEncryptsWhatWasStoredBeforeTheFirstKey`.
