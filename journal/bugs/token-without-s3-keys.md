# A token that opened itself

A node's token is its bundle, encrypted under a MAC of the token's own certificate. The MAC's key was the store's secret key. Where machines have credentials of their own, that is empty, so whoever had a token could make its key, also after it had expired.

E2B's access tokens had had the same fault, and were mended alone. Both now take their secret from one function, which falls back on the cluster's oldest key. With neither, `issue --token` is refused.
The other uses of the store's secret, grants and receipts, count only on Stet's own store, which always has one.

Test: `TestATokenDoesNotOpenItselfWithoutS3Keys`.
