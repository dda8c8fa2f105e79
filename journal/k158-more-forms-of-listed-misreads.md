# K158: `import` stored six more forms of misreads that the manual lists as refused

**Found by** an independent model-run retest of K143 to K145.

| Form | Now refused if |
|---|---|
| A header cell "in thousands" | Its column is empty, so that it is no other column's name |
| A `unit` or `scale` column with `1000` or `K` | All rows have the same one, since business units have such codes too |
| Unnamed row names such as `r1` | The cells after them all have one length of at least five, like account numbers |
| A key with Indian grouping, `12,34,567` | Always |
| A raw C1 control character in a JSON key | Always |

**Tests.** bulk/reformatted_test.go.

**Cost.** More ambiguous files need `--ignore-column` or `--expect-sum`. These rules are heuristics, and each round of tests has found further forms; only the source's control totals are exact.
