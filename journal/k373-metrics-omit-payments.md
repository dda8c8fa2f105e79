# K373: the request metrics omit payments

**Found** by an independent model-run test of the limits: 200 transfers raised `wqkv_requests_total` by 0, so `WqkvRequestsFailing` could not fire when only payments failed.

**Cause.** The nodes counted every kind, but the exporter had a list of seven, from before payments existed.

**Fix.** `command.ListRequestKinds` derives the list from the table of kinds, so a new kind is exported without a second edit. Zero counts are sent too, so each further kind costs a node one series for each status.

**Tests.** `TestRequestMetricCountsPayments`, and a case of `deploy/alerts_test.yml`, in which `promtool` fires the alert on failing transfers.
