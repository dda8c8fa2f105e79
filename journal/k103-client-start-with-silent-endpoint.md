# K103: a client did not start with six live endpoints of seven

**Found by** an independent model-run test of the Go client.

**Symptom.** With one node paused, and endpoints as host names while the map has IP addresses, `wqkv get --timeout 1s` failed 5 times of 5.

**Cause.** Discovery waited 1 s for an endpoint that the first map did not list literally, however many others had answered.

**Fix.** The rule of [K9](k9-foreign-cluster.md): a majority confirms a map, and the silent endpoint then costs 100 ms.

**Rejected.** Ending the wait just before the caller's deadline and taking the answers so far. That is K9.

**Test.** `TestDiscoveryAcceptsMajorityOrMapThatListsOtherEndpoints`. On real processes, 5 of 5 commands succeed.

**Cost.** An endpoint that contradicts a majority has 100 ms to do so, not 1 s.
