# K319: transfers on 1,000 machines

## Question

With every key's delta recorded, transfers, and every client on every node, does any operation fail or any balance differ on 1,000 machines, and what limits the size?
[The last such run](large-runs.md#the-differing-balance) had 3,830 failed operations and one balance that differed, and confined each client to three cells. One machine cannot hold a million connections between 2,000 routers and 1,000 nodes.
