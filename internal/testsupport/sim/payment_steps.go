package sim

// The steps between the shards of a payment travel as credits do, under every fault of the network.
// That seldom delays one for long, so while faults are injected, some are also delayed, repeated much later, or reported as failed.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
)

// maxStepDelay exceeds the time after which an attempt ends and its postings are aborted.
const maxStepDelay = 3500 * millisecond

// delayedPercents is highest for the step that only follows another delay.
var delayedPercents = map[command.Kind]int{command.Prepare: 3, command.Finish: 12, command.Inquire: 60}

// SendPaymentStep implements engine.Host.
func (p *process) SendPaymentStep(tag coordinator.Tag, step *command.Command) {
	c := p.cluster
	p.chargeCPU(c.costs.request, 1)
	request := *step
	request.Key = slices.Clone(step.Key)
	request.Value = slices.Clone(step.Value)
	if !c.isOracleOff {
		c.registerInternalRequest(tag.Destination, request)
	}
	if c.isInjecting && c.drawPercent(15) {
		c.delayedStepCount++
		c.schedule(c.drawStepDelay(100), func() {
			c.delayedStepCount--
			repeater := pick(c.random, c.routers...)
			repeater.submit(tag.Destination, &request, creditTimeout, func(*command.Result) {})
		})
	}
	buildCompletion := func(result *command.Result) func() {
		if c.isInjecting && c.drawPercent(2) {
			result = &command.Result{Status: command.StatusUnknown}
		}
		final := coordinator.BuildStepResult(tag, result)
		return func() { p.engine.CompletePaymentStep(final) }
	}
	sent := &sentCredit{body: string(step.AppendTo(nil)), source: tag.Source}
	sent.completeByRouter = func(result *command.Result) {
		p.postAfter(c.drawStepDelay(3), buildCompletion(result))
	}
	sent.completeByChannel = func(result *command.Result) {
		delay := c.drawStepDelay(3)
		if delay > 0 {
			p.postAfter(delay, buildCompletion(result))
		} else {
			p.credits.stepResults = append(p.credits.stepResults, buildCompletion(result))
		}
	}
	send := func() { p.credits.channel.SendCredit(tag.Destination, &request, sent, p.readClock().Monotonic) }
	delay := c.drawStepDelay(delayedPercents[request.Kind])
	if delay > 0 {
		p.postAfter(delay, send)
	} else {
		send()
	}
}

// drawStepDelay returns 0 except in percent of the calls while faults are injected.
func (c *cluster) drawStepDelay(percent int) time.Duration {
	if !c.isInjecting || !c.drawPercent(percent) {
		return 0
	}
	return c.drawDuration(pick(c.random, 30*millisecond, 200*millisecond, maxStepDelay))
}
