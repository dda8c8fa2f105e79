# K410: a JSON number in `min_balance` is read with the decimal separator of the flag

**Found by** an independent model-run test of the operator's commands.

**How it shows.** With `--decimal-separator , --decimal-places 3`, the number `-1.500` gives a minimum of -1,500,000 instead of -1,500. No control total covers a rule.

**Cause.** Only the value field kept its JSON kind. The other fields were passed on as text, where the point groups digits. That also held for `max_balance` and `held`.

**Fix.** Each cell keeps its kind, and one function, `parseField`, reads every amount. A string still follows the flag. No other option was tried, and there is no cost.

**Test.** `TestJSONNumberInARuleHasNoLocale`.
