# K101: a busy proxy was ready without its cluster

**Found by** an independent model-run test of the gateways. With all nodes paused and 1,500 large `Put`s waiting, `/readyz` returned 200.

**Cause.** The check took every `resource_exhausted` for the cluster's answer, also that of the proxy's own router.

**Fix.** The router counts the nodes' results and overload refusals. The proxy is ready if that count rises during a check, for its own reads or its callers'.

**Rejected.** Keeping the previous verdict after a local refusal: a proxy that fills up before its first failed check would stay ready. Exempting the check from the limit: a stalled shard's queue refuses it too.

**Tests.** `TestProxyAtItsLimitIsNotReadyWithoutAnswers`, `TestProxyOfOverloadedClusterIsReady`.

**Cost.** One increment per response, under a lock that is held anyway.
