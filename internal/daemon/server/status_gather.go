package server

// A node asks one delegate in each other cell for the status of that cell's nodes, so it opens one connection per cell.
// The delegate is only a shortcut: whatever it has not delivered after a moment is requested directly.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
)

// gatherInterval is how long a delegate has before the direct requests. After two intervals the
// wait ends for a node that its peers find down.
const gatherInterval = 500 * time.Millisecond

// statusQuery is what each node is asked for.
type statusQuery struct {
	leadersOnly bool
	eventLimit  int
	hasHotKeys  bool
}

func (q statusQuery) buildRequest(name string) *wqkvv1.GetNodeStatusRequest {
	return &wqkvv1.GetNodeStatusRequest{Node: name, LeadersOnly: q.leadersOnly, EventLimit: uint32(q.eventLimit), IncludeHotKeys: q.hasHotKeys}
}

func (s *server) GatherStatus(ctx context.Context, request *connect.Request[wqkvv1.GatherStatusRequest], stream *connect.ServerStream[wqkvv1.NodeStatus]) error {
	var sendMutex sync.Mutex
	// The caller asks a failed node itself, and gets the error then.
	_, _ = callEach(ctx, request.Msg.Requests, queryTimeout, func(ctx context.Context, query *wqkvv1.GetNodeStatusRequest) (struct{}, error) {
		response, err := s.GetNodeStatus(ctx, connect.NewRequest(query))
		if err != nil {
			return struct{}{}, err
		}
		sendMutex.Lock()
		defer sendMutex.Unlock()
		return struct{}{}, stream.Send(response.Msg)
	})
	return nil
}

// gatherReports returns a report of each of nodes, in their order.
func (s *server) gatherReports(ctx context.Context, clusterMap *placement.Map, nodes []placement.Node, query statusQuery) []clusterstatus.Report {
	reports, cells := make([]clusterstatus.Report, len(nodes)), map[int]map[string]*clusterstatus.Report{}
	for index, node := range nodes {
		if cells[node.Cell] == nil {
			cells[node.Cell] = map[string]*clusterstatus.Report{}
		}
		reports[index].Node, cells[node.Cell][node.Name] = node, &reports[index]
	}
	var gatherers sync.WaitGroup
	for _, pending := range cells {
		gatherer := cellGatherer{server: s, clusterMap: clusterMap, query: query, pending: pending, answers: make(chan statusAnswer, 2*len(pending))}
		gatherers.Go(func() { gatherer.fillReports(ctx) })
	}
	gatherers.Wait()
	return reports
}

type statusAnswer struct {
	name   string
	status *wqkvv1.NodeStatus
	err    error
}

// cellGatherer fills the reports of one cell's nodes.
type cellGatherer struct {
	server     *server
	clusterMap *placement.Map
	query      statusQuery
	// pending contains the reports that have neither a status nor an error, by node name.
	pending  map[string]*clusterstatus.Report
	received []*wqkvv1.NodeStatus
	// answers has room for a delegated and a direct answer of each node.
	answers chan statusAnswer
}

func (g *cellGatherer) fillReports(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker, delegateEnded := time.NewTicker(gatherInterval), make(chan struct{})
	defer ticker.Stop()
	if names := slices.Sorted(maps.Keys(g.pending)); len(names) == 1 || g.pending[g.server.config.Name] != nil {
		close(delegateEnded)
	} else {
		go func() {
			defer close(delegateEnded)
			g.askDelegate(ctx, names)
		}()
	}
	askDirectly := sync.OnceFunc(func() {
		for len(g.answers) > 0 {
			g.acceptAnswer(<-g.answers)
		}
		for name := range g.pending {
			go g.askNode(ctx, name)
		}
	})
	for tickCount, ended := 0, delegateEnded; len(g.pending) > 0; {
		select {
		case answer := <-g.answers:
			g.acceptAnswer(answer)
		case <-ended:
			ended = nil
			askDirectly()
		case <-ticker.C:
			askDirectly()
			if tickCount++; tickCount >= 2 {
				g.abandonDownNodes()
			}
		}
	}
}

// selectDelegate returns the same one of names for each call of a node, so that the connection is reused.
func selectDelegate(callerName string, names []string) string {
	return names[uint64(placement.DeriveNodeID(callerName))%uint64(len(names))]
}

// askDelegate ignores errors, such as that of a release without the method.
func (g *cellGatherer) askDelegate(ctx context.Context, names []string) {
	request := &wqkvv1.GatherStatusRequest{}
	for _, name := range names {
		request.Requests = append(request.Requests, g.query.buildRequest(name))
	}
	delegate := g.clusterMap.FindNodeByName(selectDelegate(g.server.config.Name, names))
	httpClient, baseURL := g.server.buildHTTPClient(identity.NewTarget(g.clusterMap, delegate))
	// Canceling the call after the last answer, but before the end of the stream, would close its connection.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*queryTimeout)
	defer cancel()
	stream, err := wqkvv1connect.NewCellClient(httpClient, baseURL, connect.WithReadMaxBytes(maxAdminResponseBytes)).GatherStatus(ctx, connect.NewRequest(request))
	if err != nil {
		return
	}
	defer stream.Close()
	for count := 0; stream.Receive() && count < len(names); count++ {
		g.answers <- statusAnswer{name: stream.Msg().GetInfo().GetName(), status: stream.Msg()}
	}
}

func (g *cellGatherer) askNode(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answer := statusAnswer{name: name}
	if response, err := g.server.GetNodeStatus(ctx, connect.NewRequest(g.query.buildRequest(name))); err != nil {
		answer.err = cmp.Or(g.server.checkAdmitted(ctx, g.clusterMap, name), err)
	} else {
		answer.status = response.Msg
	}
	g.answers <- answer
}

func (g *cellGatherer) acceptAnswer(answer statusAnswer) {
	report := g.pending[answer.name]
	switch delete(g.pending, answer.name); {
	case report == nil:
	case answer.err != nil:
		report.Error = answer.err
	case answer.status.GetInfo().GetClusterId() != g.clusterMap.ClusterID:
		report.Error = newError(connect.CodeFailedPrecondition, "node %s does not have this cluster's map", answer.name)
	default:
		report.Status, g.received = answer.status, append(g.received, answer.status)
	}
}

// abandonDownNodes ends the wait for the nodes that most of their peers' reports find down.
func (g *cellGatherer) abandonDownNodes() {
	for name := range g.pending {
		majority := 0
		for _, status := range g.received {
			if index := slices.IndexFunc(status.Peers, func(peer *wqkvv1.PeerHealth) bool { return peer.Node == name }); index >= 0 && status.Peers[index].Health == clusterstatus.Down {
				majority++
			} else {
				majority--
			}
		}
		if majority > 0 {
			g.acceptAnswer(statusAnswer{name: name, err: newError(connect.CodeDeadlineExceeded, "node %s: no answer within %v", name, 2*gatherInterval)})
		}
	}
}
