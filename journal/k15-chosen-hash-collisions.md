# Chosen collisions gave another write's outcome

**Found by** a model-run test of the known issues.

**Symptom.** Keys of 64 bytes with one XXH3 hash take seconds to construct, and a search of 32,171 amounts found two with one fingerprint. A `Capture` on one key paid the other's hold, `Resolve` gave the other's outcome,
an `Add` of another amount was answered as applied, and a deleted key's tombstone blocked the other's import.

**Cause.** Identities, 32-bit fingerprints and tombstones used unkeyed XXH3, and a closing never compared its key with the hold's.

**Fix.** At every version the leader refuses a closing whose open hold has another key. At protocol version 4 a shard's leader logs a random secret before the first write,
and all three hashes are SipHash-2-4 under it, with 64 bits each. A request whose only record is unkeyed keeps using that, so a resend from before the upgrade finds its outcome.

A backup has each secret with its range of key hashes, and a restore sends it to every shard that overlaps the range. The ranges are disjoint and only gaps are ever filled, so repeated restores do not multiply them.

| Rejected option | Why |
|---|---|
| Unkeyed SHA-256 | Needs 128 bits per hash against an offline search, which nearly doubles an outcome |
| One secret in the cluster map | Clients receive the map, and every restore would have to keep all shards on one secret |
| A salted tag beside the old identity | Colliding keys still share a segment, and 65,536 of them defeat a 32-bit tag |

**Tests.** `TestKeysWithEqualHashesShareNoRecord`, `TestOtherArgumentsAreRefusedAsReused`, `TestTombstoneSparesKeyWithEqualHash`, `TestWriteFromBeforeSecretFindsItsOutcome`,
`TestKeyedOutcomesSurviveRestoresIntoOtherShardCounts`, `TestClosingSparesHoldOfKeyWithEqualHash`, and a mutant. The property test of transfers now sets secrets at random moments.

**Cost.** Four bytes per outcome and eight per tombstone. Each write computes three SipHashes and looks up two identities; that was not timed. Backups have format version 4.
An older `wqkv backup` is refused by such a shard: it could copy the secrets as unknown fields, but an older `restore` would drop them, and resends would apply twice. Older exports still work.

**What remains.**

- Records and tombstones from before version 4 still match colliding keys, the records until they expire.
- The ninth key with one routing hash is refused with `invalid_argument`. Clients compute that hash and a `Scan` cursor is one, so it cannot be secret, and all keys that share it must fit one page and one response.
  Any bound leaves this refusal, which is explicit and changes nothing.

## Version 5: an unkeyed outcome gives no answer

An outcome of commit `6a4e5e2` still answered `applied` to the `Resolve` of a colliding key. The record has only hashes, so no check can tell that request from the true resend. From version 5 both get `failed_precondition`, or `expired` from `Resolve`.
Refusing only while the shard has a second key with that hash was rejected: the key that owns the record may be deleted, or may never have been created.

An open hold and a transfer in transit name their key, and still answer. A closing gives such a hold its keyed identity first, or the repeat of an applied `Capture` could never learn its outcome.

**Cost.** A write from before version 4 that is unsettled at the raise, or in a restored backup, must be reconciled by reading. The fixtures of those releases show their first outcomes only in a cluster that is kept at version 4.
The ninth key of one hash stays refused, as a stated limit. Test: `TestUnkeyedRecordAnswersNoOtherKey`, with a mutant.
