# check-8: the Python judge misses a mark when an undone line comes again

**How it showed.** Seed 9811 failed at 03f29db: "logs -f gave 5702 of 5702 lines, 0 twice, and no mark after ['52234']".

**Cause.** The mark is in the record, after 52234 and the other undone lines. One of those, 52231, is of a request that was under way at the cut, and the restored instance printed it again after the mark.
The rule knows lines only by their text. It took the first 52231 for the one that stands, and so wanted a mark before it. The output was right.

**Fix.** The rule, which is outside the repository, now takes the last of equal lines for the one that stands. Every other line still needs a mark before the next that stands.
