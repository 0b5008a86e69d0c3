# A repeated update said `aborted` although it had taken effect

**Found by** a model that read the journal. The leader died between the swap and the mark, another update overwrote the setting, and the repetition was told that it had been overtaken.

**Cause.** Only the setting's present value told whether the swap had landed.

**Fix.** The head names its last 16 updates. That costs up to 400 bytes of it. An older worker's commit drops them, and the answer is then as before.

**Test.** `TestARepeatedUpdateThatHadLandedSucceedsAfterALaterOne`.

**Two related leads.** A repeated rollback is answered from the head's wishes, also after its generation has expired.
A labelled checkpoint that is repeated after its leader's death can cut again. No answer had been given by then, since an answer is stored first, and the label names the generation of the one answer.
