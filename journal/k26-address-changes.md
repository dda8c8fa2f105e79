# K26: a node could not return to its address, or rejoin after its peers were replaced

**Found by** independent model-run tests of address changes.

## The return

**Cause.** A node keeps a failing address while it listens where it did when that last worked, since a port mapping may be down. It recorded where it listened, and not which address had worked.
Killed just after it had committed a new one, and started at the old one, it took the new address for such a mapping.

**Fix.** The record has both, and counts only for that address. Deleting it before a move was rejected: a node that restarts with its older map confirms the old address, and writes the record again before it learns of the move.

**Test.** `TestNodeReturnsToItsAddressAfterAnInterruptedMove`. **Cost:** a second line in `local-address`. An earlier binary sees a mismatch until its first successful check.

## The rejoin

**Cause.** The node knows only addresses at which nobody runs, and the cluster knows only the node's old address. No protocol can connect them; somebody must supply an address.

**Fix.** `/startupz` says to run `wqkv node add` with the node's address, which now gives a member the current map. The node then moves as usual.

**Test.** `TestAddNodesReconnectsAMemberThatKnowsNoCurrentAddress`.

## A majority at once

The limit was narrower than recorded: with three or four of five nodes at new ports the cluster recovered alone, through the member of the system shard that had stayed. With all five moved, no node reached another.

**Fix.** `wqkv node add` with the new addresses also gives each moved member those of the others. It dials them for a minute, and commits its own address as usual.
Editing the stored maps was rejected, since nodes could then have different maps of one version. A member that still answers at its address in the map gets no such hint, so an alias or a running copy changes nothing.

**Test.** `TestAddNodesReconnectsAClusterWhoseAddressesAllChanged`. **Cost:** one API field.
