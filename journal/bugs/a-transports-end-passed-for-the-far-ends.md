# After a failover an actor read a byte of its dead instance's answer

**Found by** a model as tester, in a soak test. An egress node stood still for 2.3 s, and the connections carried on. Seconds later the actor's host died. The restored actor was owed 1,473 bytes and got 1,474: the last began the answer to a line that only its dead instance had sent.

**Cause.** A session ends with the error of its reader as the cause of its context, and an End's `Await` returns that cause. When the worker hung up, the error wrapped `io.EOF`, which from `Await` means that the stream has ended in good order. So the anchor noted for good that the far end had ended. A salvage counts that end as one byte of input, so each later limit was one too high.

The same mistake had two more effects, which nobody had met:

- A salvage that lost nothing ended in good order, so half a reply could pass for a whole one.
- A side whose transport was closed in one direction only would send the end of the stream.

**Fix.** The reader turns `io.EOF` into `io.ErrUnexpectedEOF`, so no End can meet it. A check of the context in `Anchor.Await` would have mended only that one of four callers.

**Tests.** The three `TestATransportsEnd…` in `base/tunnel` failed before. The tester's script failed at the first death, and then passed five runs of five, with 16 deaths.

## Other ways to a dead instance's answer

These were looked for by reading.

| Way | Result |
|---|---|
| A second salvage restores an earlier cut than the first, as after a recovery of the store | The anchor had forgotten how much had left, and gave too much. Fixed: `TestASecondSalvageOfAnEarlierCutGetsLess` |
| The verdict is asked for a cut that is then not committed | No: it is asked after the head's swap, in an epoch that is never used again |
| A cut or a restart of the worker before the verdict, or a verdict whose reply is lost | No: the inherited claim stays in the record until a call has succeeded |
| The old instance calls after the verdict | No: its epoch is below the floor, and a call that was admitted earlier reaches a replaced `conn` |
| A gateway's stream | No: it is never salvaged |
| The answer comes on another connection than the request, as in MCP's older transport over server-sent events | **Open.** `TestKnownAnAnswerOnAnotherConnectionOutlivesItsInstance` |

The last has [a file of its own](an-answer-on-another-connection.md).

## Attempt to break it

A model that had not written the fix ran the tester's script five more times, at a load of about 100. Every echo was exact through 13 deaths.
