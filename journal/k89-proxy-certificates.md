# K89: the proxy adopted, and ran with, an invalid certificate

**Found by** two independent model-run tests of the gateways.

**Symptom.** After its files were replaced by an expired or foreign pair, a proxy failed every call once the nodes had restarted. Started with such a pair, it ran on and asked whether the cluster was initialized.

**Cause.** Only a node verified a reloaded certificate. And only HTTP 401 and 403 counted as a refusal, while these are TLS alerts.

**Fix.** A client's reload checks the validity period and the chain. It skips the chain if its first certificate did not come from its own CA file either, since nodes may trust a separate CA for clients.
A certificate alert ends the proxy at its start only: treating it as a denial everywhere would fail calls at once during a rotation.

**Tests.** `TestClientKeepsItsCertificateUntilAValidOneArrives`, `TestProxyExitsIfTheHandshakeRefusesItsCertificate`.

**Cost.** A client that changes to another CA needs that CA in its own file first, as the documented rotation has it.
