# Promises that the manual weakened after `cc1d362a`

An independent model-run comparison of both manuals listed 40 added promises, and 21 that were weaker or gone. Most of those came from a rewrite for newcomers, with no change in the product.

| Promise | Outcome |
|---|---|
| The values of the internal bounds and the times of vote moves; the 25 ms by which a call ends early; the length of a turn; how long a change outlasts its retention; `expires_at` in a repeat and after a restore; the size of a statement's page | Restored, after a check of the constants |
| No debit once the payee's shard has been silent for a second (K102), and no change by a rejected transfer (K106) | They had become specification, and are known issues again |
| The exceptions K226, K227, K244 and K253, and the wider K71 | Known issues |
| Nodes, clients and backups of `cc1d362a` | [Version 6](version-6.md) |
| A rollback beyond the promises is detected and can be repaired | True for plain keys, as before. For accounts and several legs, which are new, it is not, and the guarantees say so. It takes a fault beyond the promises |
| `Lookup` can answer `expired` for a recorded hold | Kept: it replaces the wrong answer K310 |
| History is on in a new cluster; sums are per asset once accounts exist; large `Put`s are paced; the recipe for fees is gone | Kept, each with its line in the changelog |
