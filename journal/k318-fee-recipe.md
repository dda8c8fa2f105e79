# K318: the fee recipe kept the fee of a failed order, or never ended

**Found** by an independent model-run test that followed the manual. The recipe paid an order and its fee with two holds, and [undid one if the other failed](k45-fee-recipe.md).

- Rerun after `idempotency_retention`, it captured the fee of an order that was then rejected. The fee's refund had the order's `first_sent_at`, and was refused for good.
- On a restored cluster it voided a hold that it had never sent, got `failed_precondition`, and asked for a rerun forever.

**Cause.** The application had to make two payments atomic, with a rollback whose steps could themselves fail.

**Fix.** The recipe is gone. A fee is a second leg of the order's payment or hold, and the store applies all legs or none. So there is no rollback, and a rerun is a resend of one command.
Patching the script was rejected, since its rollback needs a further payment, which can fail in turn.

The recipes for refunds had the first mistake too. They passed the order's time, so the refund of an order that is older than the retention was refused at its first send. They now store their own.

**Cost.** None.

**Tests.** `TestRefundRecipeAppliesAfterOrderIsForgotten`, and `TestCommandsOfPaymentsPageGiveItsResults`, which runs the page's commands.
