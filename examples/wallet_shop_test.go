package examples_test

import (
	"fmt"
	"sync"
	"testing"
)

func TestWalletChecksOutExchangesRefundsAndFreezes(t *testing.T) {
	const applied = `200 {"applied":true}`
	url, _ := startWallet(t, buildBinary(t, "wallet"), startCluster(t, requestRetention).ListEndpoints())
	for _, step := range []struct{ path, body, expected string }{
		{"ann", `{"id":"s1","asset":"USD"}`, "200"},
		{"ann", `{"id":"s2","asset":"USD"}`, "409"},
		{"ann-eur", `{"id":"s1","asset":"EUR","balance":5}`, "400"},
		{"ann-eur", `{"id":"s1","asset":"EUR"}`, "200"},
		{"shop", `{"id":"s1","asset":"USD"}`, "200"},
		{"ann/deposits/d1", `{"asset":"USD","amount":1000}`, applied},
		{"shop/deposits/d1", `{"asset":"USD","amount":1000}`, applied},
		{"ann/deposits/d2", `{"asset":"EUR","amount":1}`, "asset_mismatch"},

		{"ann/orders/shop/o1", "", applied},
		{"ann/orders/shop/o1/refunds/early", `{"amount":1}`, `"below_min_balance"}`},
		{"ann/orders/shop/o1/checkout", `{"asset":"USD","amount":500}`, applied},
		{"ann/orders/shop/o1/checkout", `{"asset":"USD","amount":500}`, applied},
		{"ann/orders/shop/o2", "", applied},
		{"ann/orders/shop/o2/checkout", `{"asset":"USD","amount":501}`, "below_min_balance"},
		{"ann/orders/shop/o3", "", applied},
		{"ann/orders/shop/o3/checkout", `{"asset":"EUR","amount":100}`, `"asset_mismatch","failed_leg_index":2`},

		{"ann/exchanges/x1", `{"asset":"USD","amount":100,"to":"ann-eur","to_asset":"EUR","to_amount":92}`, applied},
		{"ann/exchanges/x2", `{"asset":"USD","amount":100,"to":"shop","to_asset":"EUR","to_amount":92}`, `"asset_mismatch","failed_leg_index":1`},

		{"ann/freezes/f0", `{}`, "400"},
		{"ann/freezes/f1", `{"frozen":true}`, applied},
		{"ann/payments/p1", `{"to":"shop","amount":1}`, "debits_blocked"},
		{"ann/freezes/f2", `{"frozen":false}`, applied},
		{"ann/freezes/f1", `{"frozen":true}`, applied},
		{"ann/payments/p2", `{"to":"shop","amount":1}`, applied},
	} {
		expectResponse(t, "PUT", url+step.path, step.body, step.expected)
	}

	// The shop could afford all eight refunds, and the order covers five.
	var responses [8]string
	var group sync.WaitGroup
	for index := range responses {
		group.Go(func() {
			responses[index] = callWallet("PUT", fmt.Sprint(url, "ann/orders/shop/o1/refunds/r", index), `{"amount":100}`)
		})
	}
	group.Wait()
	counts := map[string]int{}
	for _, response := range responses {
		counts[response]++
	}
	if counts[applied] != 5 || counts[`200 {"applied":false,"reason":"below_min_balance"}`] != 3 {
		t.Errorf("the refunds gave %v, expected 5 applied and 3 rejected", counts)
	}
	for name, balance := range map[string]int{"ann": 1000 - 500 - 100 - 1 + 500, "ann-eur": 92, "shop": 1000 + 490 + 1 - 500} {
		expectResponse(t, "GET", url+name, "", fmt.Sprintf(`200 {"balance":%d}`, balance))
	}
}
