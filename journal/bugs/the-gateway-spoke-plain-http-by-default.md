# The gateway spoke plain HTTP by default

**Found by** a model that read the manual's limits.

**How it showed.** After `init`, each URL's secret crossed the network in plain text.

**Cause.** HTTPS needed certificate files, and `issue` wrote an `http` URL.

**Fix.** `init` gives the cluster `scheme: https`, and so its gateways an `https` URL, and the gateway then serves its bundle's certificate. An `http` URL or `scheme: http` asks for plain HTTP.

**Not chosen.** Changing what existing bundles do. Their URLs have been handed out, and one with an `https` URL and no files stands behind a proxy, which an upgrade would cut off.

**A first version** had `issue` choose `https`. A tester showed that this changed an older cluster's URLs when a gateway was issued again.

**Tests.** `TestDeployment`, `TestAGatewaysSchemeIsTheClusters`.
