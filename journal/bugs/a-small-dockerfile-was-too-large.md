# A small Dockerfile was refused as too large

**Found by** a tester of the bounds on builds, which had caused it.

**How it showed.** One `ENV` with `${B//a/b}` and three plain `${B}` was refused.

**Cause.** Each use of such a variable was charged as a replacement by all that the word had grown to, so the estimate multiplied.

**Fix.** It multiplies only where a pattern or a replacement may name a variable.

**Tests.** `TestAReplacementBesidePlainUsesIsPlanned` and `TestAPatternBesideManyPlainUsesIsPlanned`.
