# K416: a cell with an old map rejects valid payments after `default_asset` is set

**Found** by an independent model-run test of payments, on real processes.

**How it showed.** With the links between two cells cut, `settings set default_asset=USD` exited with 0. In the other cell, the `Capture` of a plain key's hold to a USD account
was then rejected with `asset_mismatch`, which voided the hold for good.

**Cause.** A leader logged the asset only once its own map had it, and the command did not wait for that. A shard without the asset stores a final rejection.

**Fix.** That of [K316](k304-k316-logged-settings.md) covers it: the command succeeds only once each shard's leader reports the asset as applied, and the applied state outlasts any leader's map.
Across the cut, the command now fails and names the nodes that it waits for. A rejection before its success is ordered before the setting.

**Cost.** None beyond K316's.

**Test.** `TestLeaderWithOlderMapUsesConfirmedDefaultAsset` in package `engine`.
