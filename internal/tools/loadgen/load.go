package loadgen

import (
	"context"
	"fmt"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// maxExcludedAccounts bounds the foreign keys that a run tolerates; so does a tenth of the key count.
const maxExcludedAccounts = 10_000

// loader records the initial balance of each key of a partition, and creates the missing keys.
type loader struct {
	config *Config
	ledger *ledger
	// hotAccountIndex is the account that has the hot key's name, or -1.
	hotAccountIndex int
}

func loadKeys(ctx context.Context, config *Config, ledger *ledger) error {
	l := &loader{config, ledger, -1}
	for index := range ledger.excluded {
		l.hotAccountIndex = index
	}
	load := pipeline{
		ledger: ledger, store: config.BulkStore, progress: config.Progress,
		title: "loading", begin: l.beginKey, handle: l.handleResult,
	}
	first, end := config.getPartition(config.GeneratorIndex)
	err := load.visitKeys(ctx, first, end)
	ledger.loadedAt = time.Now()
	return err
}

// beginKey predicts from the slot's previous key whether this one exists, so
// that both a fresh and a used cluster cost one request per key.
func (l *loader) beginKey(slot *pipelineSlot) {
	if slot.wasMissing && slot.call.index != l.hotAccountIndex {
		l.preparePut(slot, 0, initialBalance)
	}
}

func (l *loader) preparePut(slot *pipelineSlot, expectedVersion uint64, balance int64) {
	request := &slot.request
	request.Kind, request.RequestID, request.Condition.ExpectedVersion = command.Put, command.NewRequestID(), expectedVersion
	request.Value = l.config.appendValue(request.Value[:0], slot.call.index, balance)
}

func (l *loader) handleResult(slot *pipelineSlot, result *command.Result) (hasNext bool, err error) {
	index, request := slot.call.index, &slot.request
	switch {
	case index == l.hotAccountIndex:
		return false, nil
	case request.Kind == command.CreateAccount && (result.Status == command.StatusOK || result.Reason == command.ReasonIsAccount):
		return false, nil
	case result.Status == command.StatusRejected && result.Reason != command.ReasonVersionMismatch && request.Kind == command.CreateAccount:
		return false, fmt.Errorf("key %q cannot become an account: %v", request.Key, result.Reason)
	case result.Reason == command.ReasonIsAccount && request.Condition.ExpectedVersion != 0:
		return false, fmt.Errorf("key %q is an account that bench did not create: choose another --key-prefix", request.Key)
	case result.Status == command.StatusRejected:
		request.Kind = command.Get
		return true, nil
	case result.Status == command.StatusNotFound:
		if l.config.SkipLoad {
			return false, fmt.Errorf("key %q does not exist: run without --skip-load", request.Key)
		}
		slot.wasMissing = true
		l.preparePut(slot, 0, initialBalance)
		return true, nil
	}
	value := request.Value
	if request.Kind == command.Get {
		value, slot.wasMissing = result.Value, false
	}
	balance, isOwned := l.config.parseValue(index, value)
	isResized := balance >= minBalance && balance <= maxBalance && len(value) != l.getValueSize(index)
	switch {
	case !isOwned && !l.config.Overwrite:
		return false, l.excludeAccount(index)
	case !isOwned:
		l.preparePut(slot, result.Version, initialBalance)
		return true, nil
	case isResized && l.config.SkipLoad:
		return false, fmt.Errorf("key %q was loaded with another --value-size: run without --skip-load", request.Key)
	case isResized:
		l.preparePut(slot, result.Version, balance)
		return true, nil
	}
	l.ledger.keys[index].offset.Store(balance - initialBalance)
	l.ledger.recordAnswer(slot.call, result.Version, balance, 0)
	// An account is never deleted, so a hot key with another program's balance stays as it is.
	if l.config.Asset == "" || l.config.SkipLoad || balance < minBalance || balance > maxBalance {
		return false, nil
	}
	*request = command.CreateAccountArguments{Asset: l.config.Asset, ExpectedVersion: result.Version}.BuildCommand(request.Key)
	request.RequestID = command.NewRequestID()
	return true, nil
}

func (l *loader) getValueSize(index int) int {
	if l.config.isHot(index) {
		return balanceDigits
	}
	return max(l.config.ValueSize, balanceDigits)
}

// excludeAccount removes a key with foreign data from the workload. Other generators could not learn of it.
func (l *loader) excludeAccount(index int) error {
	l.ledger.mutex.Lock()
	defer l.ledger.mutex.Unlock()
	key := l.config.formatKey(index)
	switch {
	case l.config.isHot(index):
		return fmt.Errorf("--hot-key %q does not contain a decimal balance: choose another key, or pass --overwrite", key)
	case l.config.GeneratorCount > 1 || len(l.ledger.excluded) >= min(l.config.KeyCount/10, maxExcludedAccounts):
		return fmt.Errorf("key %q contains data that bench did not create: choose another --key-prefix, or pass --overwrite", key)
	}
	l.ledger.excluded[index] = true
	return nil
}
