# K421: writes wait two delays behind a slow uplink

**Found** by an independent model-run test of [K340's fix](k340-one-way-split.md). It is open.

**How it shows.** A leader and its write quorum turn 800 ms slow toward the other nodes and the caller, but not toward each other. The longest write takes 1.5 s.

**Cause.** The leader keeps committing, and would answer any write after one delay. But a router sends no write to a node that has been silent for 100 ms. A write from then waits until the first late frame at 800 ms, and its answer takes 800 ms more.
The late election is not the cause: it adds one delay only to the writes that it interrupts.

**Failed attempt.** The router also sent each write to a leader that had been silent for less than 1 s. The longest write took 0.83 s in one run and 3.82 s in another, which was not traced, against 1.51 s in both without it. The CPUs were busy.
`TestMinoritySideIsUnavailable` failed: a write on the minority side of a partition got `unknown`.

**Why no design has both.** Take a write at 150 ms, and two histories:

1. The frames of the leader's side are 800 ms late.
2. They are lost from then on, and the caller's side is a minority that cannot hear the rest.

Until 800 ms the caller's side has the same input in both, and so acts alike. The leader's side has the same input too, since frames toward it are timely. For an answer after about one delay in the first history, one of two things must happen at once:

| Action | In the second history |
|---|---|
| The write goes to the leader's side, which commits it | It takes effect, and its caller never hears of it. So the minority side reports `unknown`, where [promise 4](../docs/guarantees.md#4-explicit-refusal) refuses the write |
| The leader's side gives its votes to the caller's side | A deaf minority deposes a working leader, which was the outage K340 |

A second delay at the onset of this fault costs less than either.
