# K8: a Go `Put` without a value erased the balance

**Found** in the documents' caveats, and shown by an independent model-run test: a `Put` whose `Balance` pointer was nil emptied a balance of 1,000.

**Cause.** `prepareWrite` took a nil `Value` for an empty one. JSON and gRPC already required one of the fields.

**Fix.** `Put` and `PutAsync` refuse it. `Update` had the same mistake: `return nil, nil`, which reads like "no change", erased the value. It is refused if there is a value to erase.

**A first version broke correct programs.** `Get`, `BatchGet`, `Update` and a rejected `Put` returned nil for a stored empty value, so writing it back was refused. They now return `[]byte{}`.

**Tests.** `TestAbsentValueErasesNoBalance` and `TestEmptyValueThatWasReadCanBeWritten`.

**Cost.** A program that stores an empty value must pass `[]byte{}`.

## The other three cases

A second, model-run reading checked the argument that they have no fix. In each, the mistake is the same request as a documented, correct call, so a refusal would break programs that get right answers today.

| Mistake | The equal, correct call | What would end it |
|---|---|---|
| grpcurl with `"value": "1250"` | A protobuf `Put` of the bytes d7 6e 74 | Refusing those bytes in `value`. A program that stores binary data would fail for some of it: 1 in 1,700 values of three bytes has only digits in base64 |
| `Capture` with a nil `Amount` | The capture of the whole hold | A required field for "all", which every such caller must add |
| `Transfer` with a zero `HoldTimeout` | An immediate transfer | Removing the field from Go's `TransferRequest`, which `Hold` shares |

So the argument holds for this API, and not for a new one. grpcurl's `User-Agent` also differs, but a test of it would cover one tool, and make a request's meaning depend on its sender.
`balance` and `Hold` are the safe forms. An explicit zero amount, a zero `hold_timeout` on the wire and a JSON `null` are already refused.

## API version 5 ends all three

The argument above assumed a frozen API. [api-version.md](api-version.md) has the release that breaks it: `Hold` requires `hold_timeout` and `Transfer` refuses it, and `Capture` requires `amount` or `capture_all`.

`Transfer` keeps its field 7 and refuses it. A server that ignored unknown fields would otherwise pay an old client's hold at once. `capture_all` is an `optional bool`, so that an explicit `false` without an amount is refused
even while the old form is accepted. Go's `Hold` keeps `TransferRequest`, because a new type would break the programs that already use the safe method.

The hard case is `value`. A tool sends exactly the bytes that a program may send, so only a difference in the schema can tell them apart.

| Option | grpcurl `"1250"` | Compiled programs | Regenerated stubs, and grpcurl with real base64 |
|---|---|---|---|
| Refuse field 2 | Refused | All fail | All fail |
| Rename field 2 | Refused by the tool, without a remedy | Work | All fail, at the upgrade of the first node and not at `api_version=5`. JSON needs an alias |
| Renumber `value` only in reflection | Refused, but stored with `-proto` | Work | Work |
| A second field whose `json_name` is `value` | Not tried: it depends on which name each parser looks up first | Work | Work |
| A `string` field, to see the text | Refused | Work | Not tried: a library that converts bytes to a string would have them decoded as base64 |
| **Field 2 becomes `compiled_value`, and a new `value` is checked** | Refused, with the remedy | Work | Work, except for bytes whose base64 is a number |

The last one breaks the least, and gives JSON and gRPC one rule. Its cost is the one that the table above names: a program with regenerated stubs that puts random bytes in `value` is refused for about 1 in 1,700 values of
three bytes, and for 1 in 3 million of six. The refusal is explicit, `status` counts it before the switch, and `binary_value` has no such rule. No value that starts with an ASCII character is affected.

grpcurl 1.9.3 itself refuses `"125"` and `"-125"`, but other decoders accept base64 without padding. `"12"` then decodes to one byte, which encodes again as `"1w"`, so the check treats that last character as a digit.
Ran with grpcurl 1.9.3: `"value": "1250"` is refused by reflection and with `-proto`, and the old `kv.proto`, which stands for a compiled program, still stores those bytes.
