# K41: `TestResponsesEqualThoseOfNetHTTP` failed by chance

**Found** by CI, where it kept a change from landing. An independent model-run test of the gateway found the cause.

**Symptom.** One server's responses were a prefix of the other's. It hit plain net/http too.

**Cause.** The test sends one more request after a request that ends the connection. The server closes with unread input, the kernel sends a reset, and responses that the client has not read are lost.

**Fix.** The test's listener closes in stages: it shuts down writing, and drains a duplicate descriptor until the client closes. Inputs and comparison are unchanged.
Draining inside `Close`, as first suggested, would block a server's `Close` on an idle client, which other tests of the package have.

An independent model-run review judged that weaker, since it would hide a reset by the server's fault. So every input that net/http reads to its end now also goes to a server with the plain listener, which the package's other tests keep.

The test's `rapid` seed was also random, as in `dataapi` and `bufferlimit`. All five packages that use `rapid` now import `rapidseed`.

**Measured.** Six processes on two CPUs: 5 of 150 runs failed before, and 0 of 150 after.

**Cost.** None in the product. CI no longer explores new seeds; `-rapid.seed 0` does.
