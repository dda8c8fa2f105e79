# K157: unread responses exceeded a small `memory-limit`

**Found by** an independent model-run test of the resource limits, with the role `read`.

**How it showed.** Two unread JSON `BatchGet`s of 64 MB kept 174 MiB on each of three nodes with a limit of 224 MiB, and 20 of 20 writes were refused. Thirty unread errors kept 142 MiB, of which 23 were charged.

**Cause.** The budgets for responses and for keys were 128 MiB each at any limit. An error quoted an unknown field name of 1 MB, which JSON escaped to 6 MB, and a write is charged at most 1 MiB.

**Fix.** Both budgets are now an eighth of the limit, from 16 to 128 MiB. A response above the budget gets `invalid_argument`, since no retry could succeed. Decoding errors end after 512 characters.
A search for other quoted input found the node name in `GetNodeStatus`, which the role `monitor` can call.

**Rejected.** A floor of 64 MiB, which would keep the largest `BatchGet` everywhere: as JSON it alone takes 85 MiB.

**Tests.** `TestResponseBudgetFollowsCallerBuffers`, `TestErrorsQuoteOnlyTheStartOfTheirInput`.

**Cost.** Below a limit of 512 MiB, a node's largest `BatchGet` is smaller than 64 MiB. At the sizing rule's minimum of 1 GiB nothing changes.
