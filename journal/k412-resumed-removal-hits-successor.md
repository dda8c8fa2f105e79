# K412: a suspended `node replace` removes the new node of that name

**Found by** an independent model-run test of the operator's commands.

**How it shows.** The command is suspended while it waits. A repeat finishes the change, and a new node takes the name. The first command resumes, drains and removes that node, and exits with 0. `node remove` and `node drain` poll in the same way.

**Cause.** Each poll named the node by name, and each can start a removal. The two steps of one `RemoveNode` call did so too.

| Option | Result |
|---|---|
| The first response returns the ID | Misses a command that is suspended during its first call, and then repeats it |
| Take the ID from the endpoint's map | An old map has the predecessor's ID, and the command would report a removal that has not happened |
| **A read of the ID from the committed map, before any change** (chosen) | |

**Fix.** The command calls `IdentifyNode`, and sends the result as `node_id`. A call for a removed ID is done. The field is left out at protocol version 5, which reuses no name and whose nodes would refuse it.

**Cost.** One more call per command. A program that polls the admin service itself, and a command of `cc1d362a`, still mean the newest node of the name.

**Tests.** `TestRepeatedRemovalSparesTheSuccessor`, `TestEveryCallForADepartingNodeHasItsID`, and the mutant `departing_node_is_found_by_name`.
