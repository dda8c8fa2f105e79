# K149: a node with a wrong clock could not change the cluster map

**Found by** an independent model-run test of clocks. With its clock 15 minutes off, a node failed `node add`, its own address change and the raise of the protocol version.

**Cause.** It dated the request ID of the map's `Put` by its own clock, and the leader admits IDs by the median of the nodes' clocks.

**Fix.** The engine builds the ID from that median. A node creates no other request ID.

**Test.** `TestOwnRequestIDIsAdmittedDespiteAWrongClock`. **Cost:** none.
