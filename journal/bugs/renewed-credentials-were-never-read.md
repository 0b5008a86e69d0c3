# Renewed credentials for the store were never read

**Found by** a tester of the operator's tools.

**How it showed.** The controllers had a session in `AWS_SHARED_CREDENTIALS_FILE`, which was renewed in time. Once the first one ended, they failed nothing over. A session that was ended early was not fetched again before its stated end either.

**Cause.** The SDK's chain was loaded once. It takes a file's keys as lasting, and knows nothing of a refusal.

**Fix.** The chain is loaded again when the service refuses its credentials, once a second at most. The refused request is repeated as after any failure.

**A gap in the first fix.** A tester renewed the file through a shell, which leaves it empty for a moment. The chain then fell to its next source for good. So it is also loaded again when it has no credentials, and after `AccessDenied`.

**Test.** `TestARenewedFileOfCredentialsIsReadOnceTheOldOnesAreRefused`.
