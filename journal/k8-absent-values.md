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
