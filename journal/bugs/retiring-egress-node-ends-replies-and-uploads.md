# A retiring egress node ended a reply or an upload of HTTP/2

**Found by** CI, where `TestARetiringNodeEndsNoReplyOfHTTP2` failed now and then with "reply 3 broke off", and by a model as tester, whose upload was reset in its middle.

**Cause.** The node judged by the sizes of whole deliveries.

- It took a silence for a stall only if 32 KiB had arrived since it began to hold a request. But a client that is behind has left the server less credit than that, or none. The updates then waited behind the request, and the starved reply looked finished.
- An update that arrived in one piece with the request was not seen at all.
- Any input counted as a reply, so the server's updates during an upload made its next bytes a further request.

**Fix.** `outline` follows the headers of TLS records, or of frames without TLS, in both directions. Anything behind a held request that may be an update lets it go after a short silence. Updates before it are delivered first. Only a record that cannot be updates counts as a reply. Silence is counted in steps, so a stall of the node is none.

**Tests.** `TestARetiringNodeEndsNoReplyWhoseReaderIsBehind` uses up the window before the further request, and `TestARetiringNodeEndsHTTP2AfterAnUploadAndNotWithinIt` retires within an upload. All six rows failed before.

**Wrong guess.** At first a record of over 96 bytes from the server was a reply. Go's server sends many updates in one record, so multiples of their size count as updates too.

**Attempt to break it,** by another model as tester. Go's client puts a request's header in a short record, which passed before the body was held. Now only records with the exact size of updates pass; one header in thirteen has such a size. `TestARetiringNodeLetsNoHeaderOfARequestGo` shows it.

**Cost.** Go's client updates every 4 KiB, so its connections with overlapping replies are ended early less often, and more of them last until `stop-timeout`.

**Left.** Under TLS an update in the same record as a request cannot be seen, and an upload beside another stream's reply looks like a further request. The node has no keys, and the sizes and times are those of a harmless case.
