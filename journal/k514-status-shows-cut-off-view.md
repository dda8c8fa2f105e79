# K514: `status` showed the view of an endpoint that was cut off

**Found by** an independent model-run test of [K512](k512-settings-fail-on-cut-off-endpoint.md), which had left it.

**How it showed.** Two of seven nodes were cut off, and `--endpoints` had those two and a third. `status --check --without n1,n2` reported all 17 shards as not serving in 8 of 8 runs, although all served. `status` gave them as unknown in 6 of 8.

**Cause.** The command asked the endpoint that answered first. A node without a quorum answers with a status, so the fallback after `unavailable` did not apply. That fallback also needed a map, which the `monitor` role cannot read.

**Fix.** A status with silent nodes and shards that do not serve also starts the fallback: if its node fails `/readyz` and another endpoint passes, that one is asked. It works without a map too. Afterwards all 16 runs showed the shards as serving.

**Cost.** In an outage, `status` takes up to 2 s longer if an endpoint is silent.

**Test.** `TestStatusLeavesAnUnreadyEndpointThatIsCutOff`.
