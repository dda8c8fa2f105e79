package main

// Each operation here is one call, so a crash cannot leave half of it. The accounts enforce the rules: the service checks no balance.

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"

	"bunting.example/wqkv/client"
)

const (
	feePercent = 2
	// refundAsset is no money: an order's account has one unit of it for each unit that may still be refunded.
	refundAsset = "refundable"
)

// getBankKey returns the account from which an asset enters the wallet. It goes negative, so each asset sums to 0.
func getBankKey(asset string) string { return "wallet/bank/" + asset }

func getFeesKey(asset string) string { return "wallet/fees/" + asset }

// getOrderKey contains both parties, so that no other pair can use the order's limit.
func getOrderKey(request *http.Request) string {
	escape := func(name string) string { return url.PathEscape(request.PathValue(name)) }
	return "wallet/order/" + escape("name") + "/" + escape("merchant") + "/" + escape("id")
}

// createOwnAccounts creates the service's accounts. Those that exist reject the call with is_account.
func (w *wallet) createOwnAccounts(ctx context.Context, assets []string) error {
	overdraft := client.AccountRules{MinBalance: new(int64(math.MinInt64))}
	requests := []client.CreateAccountRequest{{Key: getBankKey(refundAsset), Asset: refundAsset, Rules: overdraft}}
	for _, asset := range assets {
		requests = append(requests, client.CreateAccountRequest{Key: getBankKey(asset), Asset: asset, Rules: overdraft})
		requests = append(requests, client.CreateAccountRequest{Key: getFeesKey(asset), Asset: asset})
	}
	for _, request := range requests {
		result, err := w.store.CreateAccount(ctx, request)
		if err != nil {
			return err
		}
		if !result.Applied && result.Reason != client.ReasonIsAccount {
			return fmt.Errorf("create the account %q: %s", request.Key, result.Reason)
		}
	}
	return nil
}

type amountOrder struct {
	datedOrder
	// Asset selects the service's own account. The store rejects another one than the customer's with asset_mismatch.
	Asset  string `json:"asset"`
	Amount int64  `json:"amount"`
}

func (w *wallet) pay(request *http.Request, order datedOrder, idempotencyKey string, legs ...client.Leg) (outcome, error) {
	return buildOutcome(w.store.Transfer(request.Context(), client.TransferRequest{Legs: legs, IdempotencyKey: idempotencyKey, FirstSentAt: order.CreatedAt}))
}

func (w *wallet) deposit(request *http.Request, order amountOrder) (outcome, error) {
	// The first payer scopes an idempotency key, and the bank pays every customer.
	idempotencyKey := "deposit/" + url.PathEscape(request.PathValue("name")) + "/" + request.PathValue("id")
	return w.pay(request, order.datedOrder, idempotencyKey, client.Leg{From: getBankKey(order.Asset), To: getAccountKey(request), Amount: order.Amount})
}

// openOrder moves no money, so an order that is never paid needs no cleanup.
func (w *wallet) openOrder(request *http.Request, order datedOrder) (outcome, error) {
	return buildOutcome(w.store.CreateAccount(request.Context(), client.CreateAccountRequest{
		Key: getOrderKey(request), Asset: refundAsset, IdempotencyKey: "order/" + request.PathValue("id"), FirstSentAt: order.CreatedAt,
	}))
}

// checkOut pays the merchant and the fee, and makes the amount refundable.
func (w *wallet) checkOut(request *http.Request, order amountOrder) (outcome, error) {
	customer, merchant := getAccountKey(request), accountPrefix+request.PathValue("merchant")
	fee := order.Amount / (100 / feePercent)
	legs := []client.Leg{
		{From: customer, To: merchant, Amount: order.Amount - fee},
		{From: getBankKey(refundAsset), To: getOrderKey(request), Amount: order.Amount},
	}
	if fee > 0 {
		legs = append(legs, client.Leg{From: customer, To: getFeesKey(order.Asset), Amount: fee})
	}
	return w.pay(request, order.datedOrder, "checkout/"+getOrderKey(request), legs...)
}

type refundOrder struct {
	datedOrder
	Amount int64 `json:"amount"`
}

// refund is rejected with below_min_balance in leg 0 once the order's refunds would exceed its checkout, also if they race.
func (w *wallet) refund(request *http.Request, order refundOrder) (outcome, error) {
	return w.pay(request, order.datedOrder, "refund/"+request.PathValue("refund"),
		client.Leg{From: getOrderKey(request), To: getBankKey(refundAsset), Amount: order.Amount},
		client.Leg{From: accountPrefix + request.PathValue("merchant"), To: getAccountKey(request), Amount: order.Amount})
}

// exchangeOrder has both amounts of a quote, so that a repeat is the same payment at any later rate.
type exchangeOrder struct {
	amountOrder
	To       string `json:"to"`
	ToAsset  string `json:"to_asset"`
	ToAmount int64  `json:"to_amount"`
}

func (w *wallet) exchange(request *http.Request, order exchangeOrder) (outcome, error) {
	return w.pay(request, order.datedOrder, "exchange/"+request.PathValue("id"),
		client.Leg{From: getAccountKey(request), To: getBankKey(order.Asset), Amount: order.Amount},
		client.Leg{From: getBankKey(order.ToAsset), To: accountPrefix + order.To, Amount: order.ToAmount})
}

type freezeOrder struct {
	datedOrder
	// IsFrozen is a pointer, so that a request without it is refused and ends no freeze.
	IsFrozen *bool `json:"frozen"`
}

// freeze has an ID, so that the late repeat of an earlier request undoes no later one.
func (w *wallet) freeze(request *http.Request, order freezeOrder) (outcome, error) {
	return buildOutcome(w.store.UpdateAccount(request.Context(), client.UpdateAccountRequest{
		Key: getAccountKey(request), Rules: client.AccountRules{DebitsBlocked: order.IsFrozen},
		IdempotencyKey: "freeze/" + request.PathValue("id"), FirstSentAt: order.CreatedAt,
	}))
}
