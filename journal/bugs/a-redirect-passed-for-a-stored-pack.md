# A redirect passed for a stored pack

**Found by** a tester of 13a1cdef.

**How it showed.** A balancer answered one PUT with 302 and the address of a notice. The checkpoint and a later suspension succeeded, and the actor could not be resumed. If the PUT was the head's swap, the generation was gone.

**Cause.** The store's client was a plain `http.Client`, which repeats a redirected PUT as a GET. The notice's 200 then passed for the PUT's answer, since nothing else of that answer was read.

**The same kind.** A notice passed for a deletion, for an object's content, and for an empty listing: the SDK reads any document as a last page without keys.

**Fix.** `blob/answer.go` checks every answer. No redirect is followed. A write's success has no body, a put and a get have a tag, a read is no web page, and a listing says whether it goes on. Anything else has an unknown outcome, and is repeated as after a 500.

**Rejected.** A tag alone, as a server of static files gives its notice one. Comparing the tag with the MD5, as it is something else under SSE-KMS. Refusing `text/html` for writes, as some services name that type for an empty answer.

**A wrong first fix** refused every read of type `text/html`. SeaweedFS gives that type to a key that ends in `.html`, so a template of such a name could be neither read nor removed. And Go names the type of a shard's range by its first bytes. A page now counts as one only if it is no range, and has no `x-amz-request-id`.

**Tests.** `TestNoAnswerOfAProxyPassesForTheStores`, `TestAServiceMayCallAnObjectAPage` and `TestAPutNeedsItsTag`. The package's other mock servers now send tags.
