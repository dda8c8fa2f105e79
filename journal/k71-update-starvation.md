# K71: a process's `Update`s of a key stop committing

**Found** by independent model-run tests of the Go client. One of its three cases is fixed. Starvation after a pause, and from 20 ms away, is open and has not been attempted.

**Cause of the third.** A function that called `runtime.Goexit`, as `t.Fatal` does, ended the key's merger goroutine and left its queue registered.

**Fix.** That call fails with `ErrInvalidArgument`, and the merger continues on a new goroutine. The batch's write had not been sent, so the other functions run again.

**Test.** `TestUpdateFunctionThatEndsItsGoroutineBlocksNoOtherCall`.

**Cost.** None.
