# inventory A9: input to a terminal whose slave was never opened

This is no bug at 3e6ac60. The row came from a note in [the journal](../consuming-reads.md) that had been left behind. `Pair.withSlave` opens the slave without a trace, for the cut and for the restore, and `TestInputForASlaveThatWasNeverOpened` shows it. The note is corrected.
