# K45: the fee recipe paid the merchant without the fee

**Found** in the documents' caveats, and shown by an independent model-run test. Without the key `fees`, both holds applied, the merchant got 50, and only then was the fee rejected.

**Cause.** A hold does not ask its destination. The manual of 8f30b3f said so, its shortening dropped the sentence, and the recipe then relied on the opposite.

**Fix.** The recipe captures the fee first, and after a rejection voids both holds and refunds a captured fee. The manual, the API and the Go client say again that `Capture` checks `to`.

**Rejected: a check of `to` when the hold opens.** It was designed and not built: the router reads `to`, and marks the hold so that the source records a rejection unless the identity has an outcome.
It would not keep the recipe's promise, because `to` can be deleted, overflow, or outlast the hold before the capture. And it would break programs that follow the manual of 8f30b3f and create `to` after the hold.
So the original script, which has the old recipe's commands, still fails, and the changelog tells users to reorder their captures.

**An independent model-run test** swept the fee account before the refund, which was then rejected for good behind exit code 3. The refund may now overdraw that account, and its failure gives 1.
It also reran a half-finished script after the retention. The fee's capture is then forgotten, and may have been rejected, so the script must not go on to the merchant; the manual says so.
And under `set -e` the first version went on after an unknown capture; it is now a function that returns the exit code.

**Test.** `TestFeeRecipePaysBothOrNeither` runs the manual's text twice in a shell, with each account missing or deleted between the steps.

**Cost.** A payer can briefly be charged a fee that is then refunded.

## Other statements that the shortening dropped

The user and operator pages of 8f30b3f were compared with today's. The pages on internals and performance were only searched for warnings. These still hold, and are back:

| Page | Statement |
|---|---|
| Payments | A key with an open hold can be deleted or overwritten |
| Streaming | A message has at most 1 MiB |
| Proxy | A killed proxy's writes are unknown |
| Security | A renewal revokes nothing. A revoked caller's writes in flight may apply. The cluster ID stops no attacker, and gRPC and JSON need the header. Without TLS, connections are unlimited |
| Runbook | `status --check` describes one moment |
| Guarantees | `--recovery-timeout off` waits for every voter |
| Deployment | An interrupted `node` command's moves continue |
| Command line | `scan` stops at 1,000 keys |
| Bulk data | A `value` column stores text |
| Monitoring | Events are in memory. A credited transfer briefly counts as in transit, and a deferred refund as a hold |
| Benchmarks | Too small a `--clock-error` gives false violations. Histories end at `--history-limit` |

The delete, the scan and the import were run; the others rest on the old text and today's help texts.
Not restored, because later fixes outdated them: the undetected rollbacks, the unbounded writes to a hot key, the hold's extension at a change of leader, the refusals during a repeated state copy, and the 10 ms limit of a turn.
