# K113: resends saturate a client's slow uplink (open)

**Found** by an independent model-run test of the clients. With `Put`s of 30 KB at 48% of 20 Mbit/s, 80 to 92% still failed long after a pause of 1 s. An import of 18 MB at 10 Mbit/s failed after sending 99 MB.

**Cause.** The router copies an overdue write to other replicas, over the same uplink, which makes more writes overdue. A client that was patched to omit the copies had no failures.

**Not attempted.** Those copies are how a write avoids a slow leader, so they need a budget in bytes.
