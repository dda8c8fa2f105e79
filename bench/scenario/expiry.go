package main

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
)

const (
	expiringHoldCount = 1_000_000
	holdAccountCount  = 2000
	// holdOpeningDuration is the time in which all holds must open.
	holdOpeningDuration = 25 * time.Second
)

func formatHoldAccount(index int) string { return fmt.Sprint("holder/", index) }

// measureExpiry lets all holds reach their timeout at one instant, under a steady load on other keys.
func measureExpiry(r *run) error {
	const expirySecond, lastSecond = 8, 48
	store, err := client.New(r.ctx, client.Config{Endpoints: r.cluster.ListEndpoints(), Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer store.Close()
	r.chooseOrigin(1)
	r.origin = r.origin.Add(holdOpeningDuration)
	deadline, openedBy := r.getTime(expirySecond), time.Now().Add(holdOpeningDuration)
	if err := r.openHolds(store, deadline); err != nil {
		return err
	} else if late := time.Since(openedBy); late > 0 {
		return fmt.Errorf("opening the holds took %v longer than %v", late, holdOpeningDuration)
	}
	wallet := r.startWalletAt(r.getTailRate(), lastSecond)
	var returnDuration time.Duration
	r.scheduleAction(expirySecond, func() error {
		for index := 0; index < holdAccountCount; {
			if entry, err := store.Get(r.ctx, formatHoldAccount(index)); err != nil {
				return err
			} else if returnDuration = time.Since(deadline); string(entry.Value) == fmt.Sprint(expiringHoldCount) {
				index++
			} else if returnDuration > 5*time.Minute {
				return fmt.Errorf("%s has the balance %s, expected %d", formatHoldAccount(index), entry.Value, expiringHoldCount)
			} else {
				time.Sleep(100 * time.Millisecond)
			}
		}
		return nil
	})
	if err := r.finishRun(wallet); err != nil {
		return err
	}
	endSecond := min(expirySecond+int(returnDuration.Seconds())+1, lastSecond)
	before, during := printInterval("before", wallet, 1, expirySecond-1), printInterval("expiry", wallet, expirySecond, endSecond)
	checkNoFailure(wallet)
	checkRatio("write p99", during.Write.P99Ms, 2, before.Write.P99Ms)
	printFigure("all amounts returned after, s", returnDuration.Seconds())
	return nil
}

func (r *run) openHolds(store *client.Client, deadline time.Time) error {
	group, ctx := errgroup.WithContext(r.ctx)
	for index := range holdAccountCount {
		group.Go(func() error {
			from := formatHoldAccount(index)
			_, err := store.Add(ctx, client.AddRequest{Key: from, Delta: expiringHoldCount, Create: true})
			for count := 0; count < expiringHoldCount/holdAccountCount && err == nil; count++ {
				var result client.WriteResult
				if result, err = store.Hold(ctx, client.TransferRequest{From: from, To: "payee", Amount: 1, HoldTimeout: time.Until(deadline)}); err == nil && !result.Applied {
					err = fmt.Errorf("a hold on %s was rejected: %v", from, result.Reason)
				}
			}
			return err
		})
	}
	return group.Wait()
}
