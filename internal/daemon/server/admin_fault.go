package server

import (
	"cmp"
	"context"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/fault"
)

const (
	maxFaultDelay = 24 * time.Hour
	// maxStallPercent leaves the node time to receive the call that clears the fault.
	maxStallPercent = 99
	// faultControlPeer labels the connection of a SetFault call, whose response is not delayed.
	faultControlPeer quorum.NodeID = math.MaxUint64
)

// SetFault travels outside the peer connections, so DropTo never blocks it.
func (s *server) SetFault(ctx context.Context, request *connect.Request[wqkvv1.SetFaultRequest]) (*connect.Response[wqkvv1.SetFaultResponse], error) {
	if !s.isLocal(request.Msg.Node) {
		return forwardRequest(ctx, s, request.Msg.Node, wqkvv1connect.AdminClient.SetFault, request)
	}
	if s.faults == nil {
		return nil, newError(connect.CodeFailedPrecondition, "fault injection is off: start node %q with --enable-fault-injection", s.config.Name)
	}
	settings, err := s.parseFault(request.Msg)
	if err != nil {
		return nil, err
	}
	s.config.Logger.Warn("fault settings changed", "settings", request.Msg.String())
	// The caller learns of the onset at once, however long the delay. Its connection is
	// then closed, so that no later request escapes the fault.
	settings.ExemptPeers = append(settings.ExemptPeers, faultControlPeer)
	s.faults.BindPeer(request.Peer().Addr, faultControlPeer)
	if err := s.faults.Set(settings); err != nil {
		return nil, connect.NewError(connect.CodeUnimplemented, err)
	}
	response := connect.NewResponse(&wqkvv1.SetFaultResponse{SupportsRandomFaults: true})
	response.Header().Set("Connection", "close")
	return response, nil
}

func (s *server) parseFault(message *wqkvv1.SetFaultRequest) (fault.Settings, error) {
	p := faultParser{server: s}
	lateDelay := p.parseRange("late_delay", message.LateDelay)
	settings := fault.Settings{
		NetworkDelay: p.parseDelay("network_delay", message.NetworkDelay), DiskDelay: p.parseDelay("disk_delay", message.DiskDelay),
		DropTo: p.parseNodes(message.DropTo...), ExemptPeers: p.parseNodes(message.ExemptPeers...), LinkDelays: map[quorum.NodeID]time.Duration{},
		LossPercent: p.parsePercent("loss_percent", message.LossPercent, 100), BitsPerSecond: message.BitsPerSecond,
		Stalls: fault.StallPattern{Percent: p.parsePercent("stall_percent", message.StallPercent, maxStallPercent), Duration: p.parseRange("stall_duration", message.StallDuration)},
	}
	for name, delay := range message.LinkDelays {
		settings.LinkDelays[p.parseNodes(name)[0]] = p.parseDelay("link_delays", delay)
	}
	if percent := p.parsePercent("late_message_percent", message.LateMessagePercent, 100); percent > 0 {
		settings.LateMessages = fault.Lateness{Percent: percent, Delay: lateDelay}
	}
	settings.LateFlushes = fault.Lateness{Percent: p.parsePercent("late_flush_percent", message.LateFlushPercent, 100), Delay: lateDelay}
	switch cpuPercent := p.parsePercent("cpu_percent", message.CpuPercent, 100); {
	case cpuPercent == 0:
	case cpuPercent < 100-maxStallPercent || message.StallPercent != 0:
		p.failf("cpu_percent is %v and stall_percent %v; expected cpu_percent of at least %d, and only one of them", cpuPercent, message.StallPercent, 100-maxStallPercent)
	default:
		settings.Stalls = fault.BuildCPUStarvation(cpuPercent)
	}
	return settings, p.err
}

// faultParser keeps the first error.
type faultParser struct {
	server *server
	err    error
}

func (p *faultParser) failf(format string, arguments ...any) {
	p.err = cmp.Or[error](p.err, newError(connect.CodeInvalidArgument, format, arguments...))
}

func (p *faultParser) parseDelay(field string, encoded *durationpb.Duration) time.Duration {
	delay := encoded.AsDuration()
	if delay < 0 || delay > maxFaultDelay {
		p.failf("%s is %v, expected 0 to %v", field, delay, maxFaultDelay)
	}
	return delay
}

func (p *faultParser) parseRange(field string, encoded *wqkvv1.DurationRange) fault.DurationRange {
	if encoded == nil {
		return fault.DefaultDurationRange
	}
	parsed := fault.DurationRange{Min: p.parseDelay(field, encoded.Min), Max: p.parseDelay(field, encoded.Max)}
	if parsed.Min > parsed.Max || parsed.Max < time.Millisecond {
		p.failf("%s is %v to %v, expected an ascending range that reaches 1ms", field, parsed.Min, parsed.Max)
	}
	return parsed
}

func (p *faultParser) parsePercent(field string, percent, limit float64) float64 {
	if !(percent >= 0 && percent <= limit) {
		p.failf("%s is %v, expected 0 to %v", field, percent, limit)
	}
	return percent
}

func (p *faultParser) parseNodes(names ...string) (ids []quorum.NodeID) {
	for _, name := range names {
		id, err := p.server.resolveNodeName(name)
		ids, p.err = append(ids, id), cmp.Or(p.err, err)
	}
	return ids
}
