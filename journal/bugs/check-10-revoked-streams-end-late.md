# check-10: a revoked token's stream ends after more than two seconds

**How it showed.** Seed 11004 at 70e49c6, with no fault near: `logs -f` ended 2.04 s and 2.33 s after the revocation had returned. `docs/api.md` promises two seconds (T2).

**Cause.** A controller slept for those two seconds, and only then asked the leader about the token.

**Fix.** Since b9641fa it asks every 500 ms.

**Cost.** Four times as many questions for each token with a call under way.

**Test.** The errand `revoked-streams`, whose limit is off in `go test`. It was never late in the runs after the fix.
