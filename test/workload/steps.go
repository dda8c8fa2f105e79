package workload

import (
	"context"
	"fmt"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/test/history"
)

const (
	accountInfix  = "/account/"
	registerInfix = "/register/"
	// Most operations go to a window of activeKeyCount keys that advances every stepsPerKey
	// steps, so that clients contend and each key's history stays short.
	activeKeyCount = 6
	stepsPerKey    = 300
	overdraftLimit = 200
	// maxResendAge is far below the default request retention.
	maxResendAge        = time.Minute
	maxRememberedWrites = 64
)

// runSteps starts steps at multiples of one period in every session, so that they overlap even at a low rate.
func (s *session) runSteps(stepContext, ctx context.Context) {
	period := max(time.Duration(s.config.ClientCount)*time.Second/time.Duration(s.config.Rate), 1)
	for timeutil.Sleep(stepContext, period-s.getElapsed()%period) {
		s.stepCount.Add(1)
		key := s.selectKey(registerInfix)
		write := history.Request{Key: key, Overwrite: s.random.IntN(4) == 0}
		if !write.Overwrite {
			write.ExpectedVersion = s.versions[key]
		}
		switch choice := s.random.IntN(100); {
		case choice < 20:
			s.executeRequest(ctx, history.Request{Kind: history.Get, Key: key})
		case choice < 27:
			s.executeBatchGet(ctx, []string{key, s.selectKey(registerInfix), s.selectKey(accountInfix)})
		case choice < 47:
			if read := s.executeRequest(ctx, history.Request{Kind: history.Get, Key: key}); !write.Overwrite {
				write.ExpectedVersion = read.Response.Version
			}
			write.Kind, write.Value = history.Put, s.putCount.Add(1)*history.PutStride
			s.executeRequest(ctx, write)
		case choice < 54:
			write.Kind = history.Delete
			s.executeRequest(ctx, write)
		case choice < 64 && s.driver == s.drivers[0]:
			s.executeRequest(ctx, history.Request{Kind: history.Update, Key: key, Delta: s.selectAmount()})
		case choice < 72:
			s.executeRequest(ctx, history.Request{Kind: history.Add, Key: key, Delta: s.selectAmount(), Create: s.random.IntN(2) == 0})
		case choice < 92:
			s.sendAddPair(ctx)
		default:
			s.resendWrite(ctx)
		}
		if s.random.IntN(2) == 0 {
			s.runPaymentStep(ctx)
		}
	}
}

func (s *session) selectAmount() int64 { return 1 + s.random.Int64N(100) }

func (w *Workload) getWindowStart() int64 { return w.stepCount.Load() / stepsPerKey }

func (s *session) selectKey(infix string) string {
	windowStart := s.getWindowStart()
	number := windowStart + s.random.Int64N(activeKeyCount)
	if s.random.IntN(10) == 0 {
		number = s.random.Int64N(windowStart + 1)
	}
	return fmt.Sprint(s.keyPrefix, infix, number)
}

func (s *session) sendAddPair(ctx context.Context) {
	amount := s.selectAmount()
	debit := history.Request{Kind: history.Add, Key: s.selectKey(accountInfix), Delta: -amount, MinBalance: -overdraftLimit, Create: true}
	if !s.executeRequest(ctx, debit).Response.OK {
		return
	}
	credit := history.Request{Kind: history.Add, Key: s.selectKey(accountInfix), Delta: amount, MinBalance: math.MinInt64, Create: true}
	if err := s.repeatUntilAnswered(ctx, credit); err != nil {
		s.recordError(err)
	}
}

func (s *session) rememberWrite(operation history.Operation) {
	if len(s.answeredWrites) < maxRememberedWrites {
		s.answeredWrites = append(s.answeredWrites, operation)
	} else {
		s.answeredWrites[s.random.IntN(maxRememberedWrites)] = operation
	}
}

// resendWrite repeats an answered or canceled write through any interface, often after a failover or a restart.
func (s *session) resendWrite(ctx context.Context) {
	if len(s.answeredWrites) == 0 {
		return
	}
	original := s.answeredWrites[s.random.IntN(len(s.answeredWrites))]
	if s.getElapsed()-original.Call > maxResendAge {
		return
	}
	operation, driver := s.beginOperation(original.Request), s.selectDriver()
	operation.IsResend, operation.Interface = true, driver.getName()
	_ = s.sendAttempt(ctx, &operation, driver, s.config.Timeout) // operation records it
	s.recordOperation(operation)
}
