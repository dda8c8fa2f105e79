# K417: a busy plain key cannot be converted to an account

**Found** by an independent model-run test of payments, on real processes.

**How it showed.** The manual promises a conversion under load. At 7,000 payments a second to one merchant, its recipe of `Get` and `CreateAccount` returned only `version_mismatch` for 30 s.

**Cause.** A conversion needed the key's exact version. By reading, a busy payer had a second obstacle: a conversion waits until the key has no transfer in transit, and nothing stopped new ones.

**Options.**

| Option | Why not |
|---|---|
| Accept an `expected_version` that is too low | The condition would mean nothing, for a caller that needs the balance that it read |
| A turn, as for `Update` | The key's payments would stop for a caller's round trip, and a plain `Get` cannot announce the conversion |
| Queue a converting payer's transfers | They would wait for as long as any earlier payee's shard is down |

**Fix.** `CreateAccount` has the field `convert`, which takes a plain key at any version, and the recipe uses it. After a conversion was refused for transfers in transit,
the leader sends that key's new payments and captures through the two-phase commit for 5 s. The links drain, and the router's retry applies.

**Cost.** An optional byte at the end of a `CreateAccount`, which exists only at protocol version 6. A transfer looks its key up in a map that is nil until the term's first refused conversion.

**Tests.** `TestConvertTakesPlainKeyAtAnyVersion` in package `ledger`, and `TestRefusedConversionMovesPaymentsOffLinks` in package `engine`. Half of the simulator's conversions use `convert`.
