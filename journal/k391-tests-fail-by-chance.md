# K391: `node add` meets a reset connection, and other failures by chance

**Found** when CI failed `TestOldVoteTableNamesRemovedNodeApartFromItsSuccessor` on a commit on which it had passed: `InstallMap: read: connection reset by peer`.

## The reset is a bug of the product

An empty node with a reused name learns its ID from its first map, and then [shuts its port down and opens again](name-reuse.md). The listening socket stays open meanwhile, which was thought to protect the calls of `wqkv node add`.
But it protects only connections that are not yet accepted. Once `AdmitNode` has returned, any peer can deliver the map, and the shutdown then closes the idle connection on which `InstallMap` is about to arrive.
So `AddNodes` could fail with no fault at all. The command line repeats the call, and other callers saw `canceled`, which is connect's code for a reset.

| Option | Verdict |
|---|---|
| Wait for accepted connections before the shutdown | An idle connection can always get a request just as it closes, and the drain has a timeout |
| Keep the port, and swap the node beneath its handlers | Every handler and peer stream holds the node. Too large a change for one call |
| Repeat every `Admin` call after a reset | Not all are idempotent |
| The coordinator expects the reopening | Chosen |

`admitSuccessors` repeats the admission after a lost connection, and returns only when the node reports its map, and so has reopened. The operator's next call therefore cannot meet the shutdown either. A refused connection still fails at once.

`TestAddOfReusedNameSurvivesConnectionsLostToReopening` resets the connection of each of the two calls, and fails without the fix with the message above.

## Other causes, from a model-run review of the suite

| Cause | Fix |
|---|---|
| Nodes restarted on an ephemeral port, or one stood for a dead cluster | Reserved ports, through `reserveAddress` |
| Four packages drew new cases for their property tests in each run | `rapidseed`, which `TestPropertyTestsAreSeeded` now requires |
| A count of queued calls included background work | The test has an inbox of its own, and expects 1 call where it allowed 3 |
| A timeout of 1 s had to outlast a test's set-up | The set-up is repeated with a longer timeout if it was late. The assertions are the same |
| A mutant's fault run lasted 2 s, however few operations a starved cluster did | It lasts 8,000 operations |
| The same test kept the new node running, which could join a table and pass it to the old copy | The copy runs alone, and the test gives it the map |
| `Init` asked a node that was still opening its directory, for 2 s. Four tests failed so at a load average of 180 | `startNode` waits for the first response |
| Mutants starved the other tests | [They run last](k390-ci-fills-the-disk.md) |

The sleeps in `stalls_test.go`, `anonymous_test.go` and `TestIdleNodeNoticesDeletedDataDirectory` stay: one that is too short makes its test less sensitive, and cannot fail it.
