# K25: a leader that could not accept connections kept its shards

**Found by** independent model-run tests of histories and of known hangs.

**Symptoms.** With the packets to a leader's port dropped, writes failed for 25 s. With its descriptors used up, new connections waited 6 to 7 s in the accept queue, and 8 of 9 writes failed over 50 s.

**Cause.** The open peer connections keep such a node healthy, so only its address check ends its leadership. That ran every 5 s and needed two failures of 10 s each, while a router gives up a dial after 4 s.
A check that took 7 s counted as a success. One that could ask no peer counted as isolation, which cleared the verdict.

**Fix.** Leadership and readiness are now decided separately (`updateEligibility`). The check runs every 2 s. A node stops leading while a check takes 4 s or more, or while two in a row can ask no peer.
The engine ignores both if every peer was Down at some time during the check, so a healed partition moves no leader. A failed DNS lookup decides nothing. Readiness still needs two failures, the second with the long timeout.
The writes above now fail for 5.5 s, and 0 of 48 fail.

**Regression.** An independent model-run test delayed all nodes by 600 ms, with TLS, and counted 34 elections where there had been none: every check was late.
The engine now also ignores a late check if no live peer was within a round trip of 400 ms (`TestLateAddressCheckKeepsLeaderIfAllLinksAreSlow`). On such links only a failed check ends a leadership.

**Rejected.** A dial-back timeout of 4 s. If all nodes are 800 ms slow, a dial with TLS takes 4.8 s, so all would be unready. No probation was added, since the planner already delays a handover straight back.

**Tests.** `TestNodeThatAcceptsLateHandsOver`, `TestUnconfirmedAddressEndsLeadershipUnlessPartitioned`.

**Cost.** Two short connections per node every 2 s instead of 5 s.

On slow links the correction has a cost: in an independent model-run test, an inbound drop stopped writes for 17 to 18 s, against 6.5 s without it.
