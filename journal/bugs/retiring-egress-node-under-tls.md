# Under TLS, a retiring egress node cut an upload, and let a header go

**Found by** a model as tester. An upload of 8 kB every 100 ms was reset at 936,000 of 1,120,000 bytes, once another stream's long poll had been answered.

**Cause.** Any large record after a reply counted as a further request. And a header was held only if it came in one delivery with its body.

**Fix.** A client that had sent eight flights without a reply, and sends another while it is held, is uploading. A short record after a reply waits a two-thousandth of `stop-timeout`, 150 ms by default, for a body.

**Set aside.** Letting go at any further flight would also spare clients with several loops of requests. They are more common, and would lose all their replies at `stop-timeout`.

**Tests.** `TestARetiringNodeEndsNoSteadyUploadAtAnotherStreamsReply` and `TestARetiringNodeLetsNoHeaderGoAheadOfItsBody`.

**Cost.** While a node retires, a ping after a reply can be that much late.

**What no rule can do.** Take two clients. One sends a record of 2 kB, gets an answer, and makes another request of 2 kB. The other sends 2 kB of an upload, gets another stream's answer, and sends the last 2 kB. A node without keys sees the same of both, so one that ends the first in time cuts the second. The same holds for a header with the size of window updates, and an update inside a request's record. A node that ends none cuts all of them at `stop-timeout`. `TestKnownARetiringNodeTakesTheRestOfAnUploadForARequest` shows the first. Each of these ends in a reset at both sides.
