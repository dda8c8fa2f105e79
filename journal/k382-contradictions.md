# K382: the manual contradicted itself and the product

**Found by** three independent model-run readings and tests of `cc1d362a`, which listed 25 statements. The manual was rewritten afterward, so each was checked again, against the text, the code or a running cluster.

**Cause.** A rule was stated in a page, a proto comment and a Go comment, and its exception was added to only one of them. And each page's examples had run only on a cluster of their own.

## The statements

| Statement | Result |
|---|---|
| There are no watches; the settings of `init` are fixed; only membership needs the system shard; history takes twice `--archive-tail-size` | The rewrite had corrected them |
| `voided` means that the money has returned; `Lookup` includes every acknowledged write | The [product was fixed](k311-lookup-went-back.md) |
| No `Capture` applies from `expires_at` on | The [product was fixed](k309-capture-after-expires-at.md), except as below |
| A setting is in effect when the command returns | The [product was fixed](k304-k316-logged-settings.md) |
| `watch` waits out any outage | The [product was fixed](k378-resuming-watch.md) |
| The runbook's restore omits the history retention | [Fixed](k352-restore-refuses-existing-clients.md). The example in the page on backups now names it too |
| Only retentions and two timeouts depend on clocks | Text: so do the times of changes, and versions after a restore |
| A removed file fails every write | Text: an archive file is fetched again |
| A rejected write causes no change (listed twice) | Text: a rejected `Capture` can close its hold, and a plain key can be refunded |
| A resend after the retention is refused | Text: the retention is a minimum |
| `Lookup` gives `expired` once a key was forgotten | Comments: also after a restore |
| A `refund` has the hold's metadata | Text: it has that of the closing, if there is any |
| The first response without `in_snapshot` has a cursor | Comment: only after a response with it |
| `--cursor` continues a statement | Text and help: a cursor lacks the period, so each page needs both times |
| The reconciliation recipe can be rerun | It now passes `--overwrite` |
| Its exit code 6 means a forgotten outcome | Text: or other arguments, and the output tells which |
| The wallet's `Lookup` omits `first_sent_at` | Its README now says that it can answer `expired`, which is true but less exact. The code is unchanged |
| The pages' commands fail after each other | See below |

The same reading found that the page on security gave protocol version 5 for a closing under a grant, which needs 6, and that the page on performance called `ef65440` the previous release.

## The commands in a newcomer's order

On one `wqkv dev` cluster, the first `put` of the pages on concepts and history met the README's `account/1`. The page on history also ended with history off, so the wallet's statement failed.
Those pages and the one on imports now have keys of their own, and history is turned on again.
The README, the checkout, concepts, API, history, import and the examples then ran in that order with only the rejections that they announce. The gRPC examples, `grpcurl` and the checkout's Go program were not part of that run.

The page on payments still needs a new cluster, and now says so before its first command. It reuses the checkout's accounts and idempotency keys, and its `default_asset` is permanent. History and the wallet also ran after it.
The runbook's restore of that cluster, with default settings, gave the same sums.

## A lost hold got a second timeout

The manual says that no `Capture` applies from `expires_at` on, also after a restore. It also says to resend a hold that a restore has lost, which gave the hold a new `expires_at`.
The stronger statement is a promise, so this is a bug of the product: [K422](k422-resent-hold-gets-second-timeout.md).

**Cost.** None.

**Tests.** `TestCommandsOfPaymentsPageGiveItsResults`, `TestCommandsAndProgramOfCheckoutPageGiveItsResults` and the two tests of the recipes run their pages. No test runs several pages on one cluster.
