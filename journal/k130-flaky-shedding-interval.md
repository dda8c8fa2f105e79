# K130: `TestFaultMakesCallersReconnectWithoutFailingARequest` failed under load

**Found** by a run of the suite on a busy machine: four connections in 995.7 ms, where the test requires a second.

**Cause.** The test read its start time after `SetFault`, which starts the server's interval. Any delay between the two shortened the measurement.

**Fix.** It reads the time first. The limit is unchanged.

**Cost.** None in the product.
