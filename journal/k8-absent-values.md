# K8: a Go `Put` without a value erased the balance

**Found** in the documents' caveats, and shown by an independent model-run test: a `Put` whose `Balance` pointer was nil emptied a balance of 1,000.

**Cause.** `prepareWrite` took a nil `Value` for an empty one. JSON and gRPC already required one of the fields.

**Fix.** `Put` and `PutAsync` refuse it. `Update` had the same mistake: `return nil, nil`, which reads like "no change", erased the value. It is refused if there is a value to erase.

**A first version broke correct programs.** `Get`, `BatchGet`, `Update` and a rejected `Put` returned nil for a stored empty value, so writing it back was refused. They now return `[]byte{}`.

**Tests.** `TestAbsentValueErasesNoBalance` and `TestEmptyValueThatWasReadCanBeWritten`.

**Cost.** A program that stores an empty value must pass `[]byte{}`.
