# K114: `Update` panicked because of a value that was never confirmed

**Found** by an independent model-run test of the clients, with no fault: after an acknowledged `Put`, 2 to 5 of some thousand `Update`s got `found == false`, and their function's panic reached the caller.

**Cause.** The function may get a stale value. Its error waited for a confirmation of that value, but its panic ended the call at once.

**Fix.** A panic is the call's tentative error, and is raised again only if the value is confirmed.

**Test.** `TestUpdatePanicsOnlyOnAConfirmedValue`.

**Cost.** A true panic arrives one read later.
