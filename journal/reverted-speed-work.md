# The speed work after 6a4e5e2 is reverted

The work from 6a4e5e2 to b8bdc3a had shard groups on several threads, a shared loop in the client, queues for gRPC callers, and elections beside a slow majority.
It changed followers' flushes, acknowledgements and apply without a large seed run on the result, lowered the gateways' goodput under overload, and failed CI (K41).
None of its commits is in main's history, so the commit IDs in the entries marked **Reverted** cannot be checked out, and their figures describe no release.

The entries stay for their measurements and failed attempts. Only bug fixes are taken over, each with its own test and its own `k*.md` entry.
