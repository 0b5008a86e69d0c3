# A repeated upload from a pipe failed in curl

**Found by** an independent tester of the clients.

**How it showed.** `curl -T -` with a request id succeeded once. Each repetition gave a stream error or an empty reply, though the file was written.

**Cause.** The controller knew the outcome at once, and read the rest of the body only if that had a length. An answer before the body's end resets the stream.

**Fix.** It reads every upload to its end before it reports success.

**Left.** A refusal does not wait for a body of unknown length or over 1 MiB, so curl may report a stream error in its place.

**Test.** `TestARepeatedUploadOfUnknownLengthIsReadToItsEnd` fails without the fix.

**Attempt to break it,** by an independent tester. It held. curl repeated piped uploads of 20 MB, plain and compressed, and empty ones, over HTTP/2 and HTTP/1.1, and once more after a suspension. All 18 tries got 200, and the files were whole.
The refusal of a large piped upload still came as a broken connection.
