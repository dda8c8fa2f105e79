# A type for each command

**Problem.** `Command` was a union of 28 fields, several with a meaning per kind. Of 31 kinds 24 were used, and all three flags. Two places compared kinds by order. Outcomes on disk, history and payments each need more of both.

**Constraint.** A write is decoded on every replica, and built once by the client, without an allocation. Go has no unions, and moves whatever reaches an interface method or a function value to the heap.

| Option | Result |
|---|---|
| An interface with one implementation per kind | An allocation for each command, in the client and on each replica. Not built |
| One typed field per kind | Every decode clears and every copy moves all of them, and each new kind adds to that. Not built |
| **Typed fields for the nine frequent argument types; the others encoded in `Value`, with a decoder in the table of kinds** | No allocation, and a new kind does not grow the struct. The cost is two forms, and a second decode of the infrequent kinds |

The frequent kinds are decoded by a `switch`, not through the table, for the same reason. `Validate` copies `Value` before it calls a function of the table, or the key of every caller's command would escape.

**Header.** Kind 31 announces two more bytes, for 255 kinds and eight more flags. A command has exactly one header, so fingerprints and old entries are unchanged.

**Checks.** The trace hashes of 400 simulator seeds and 40 outage seeds equal the parent commit's. The decoders of both commits agreed on 30 million random inputs, in acceptance, validation errors and the encoding of the result.
`TestEncodingsEqualVersion4` keeps the bytes of `ef65440` for every kind.

**What the compiler did not find.** `Value` kept its type and changed its meaning for a `Restore`, so the memory limit's test for an empty step had to be found by reading. The load generator reused one amount for a transfer and its capture, and two tests sent a `Fence` without arguments; their tests failed.
