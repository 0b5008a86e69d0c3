# A registry's password went out in plain text

Found by a model as tester. A registry at a private address had an untrusted certificate, and `stet run --image` sent Docker's password to its port 80.

go-containerregistry falls back to HTTP for private and local addresses, and has no option against it. Both the command's and the worker's pulls now have a transport that refuses HTTP unless the reference begins with `http://`. That also covers a token service without TLS. A redirection without credentials is still followed.

`TestAPasswordGoesOutWithoutTLSOnlyIfTheReferenceSaysSo` fails without the fix.

Cost: such a registry now needs the `http://` that the manual has always asked for. My first fix also refused `localhost:5000/app` without any password, which a model as tester found needless.
