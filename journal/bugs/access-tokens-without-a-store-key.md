# Sandboxes' access tokens rested on no secret without a key to the store

**Found** by reading, as the Helm chart gives controllers their S3 credentials through the environment or a role.

**Cause.** An E2B sandbox's access token is a MAC under the secret of the controller's key to the store. A cluster whose machines find their own credentials has none, so the MAC's key was a constant. Whoever had one access token, which shows the ID of the tenant's token, could make that of any other sandbox of the tenant whose ID they knew.

**Fix.** Such controllers use the cluster's oldest key.

**Test.** `TestASandboxsAccessTokenRestsOnASecretAndOutlastsANewKey`.

**What is left.** A cluster that has neither key is as before. The key of a node's token from `stet issue ROLE --token` comes from the same empty secret, so on such a cluster the token stays as secret as a bundle after it has expired.
