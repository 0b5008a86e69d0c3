# A bad sector hid the rest of an unsealed segment

**Found** by a tester of 13a1cdef, by reading. It was shown only with a file that fails in a test, as that kernel had no device-mapper.

**Cause.** A store node that starts reads a segment without a trailer in one call, and scanned only what came before the first error. It forgot the later blobs, which other nodes then had to supply.

**Fix.** It reads on page by page, with zeros for those that fail. Only their own records count as damaged. A segment that cannot be opened at all still stops the node, which loses nothing.

**Cost.** None on a sound disk.

**Test.** `TestAnUnreadablePageCostsAnUnsealedSegmentOnlyItsOwnRecord`.
