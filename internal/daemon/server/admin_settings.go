package server

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
)

// The interval doubles, because each poll asks every node for its status.
const minSettingsPollInterval, maxSettingsPollInterval = 20 * time.Millisecond, time.Second

type settingsResponse = connect.Response[wqkvv1.SettingList]

func (s *server) GetSettings(ctx context.Context, _ *connect.Request[wqkvv1.GetSettingsRequest]) (*settingsResponse, error) {
	clusterMap, err := s.getCurrentMap(ctx)
	if err != nil {
		return nil, err
	}
	return listSettings(clusterMap), nil
}

func (s *server) SetSettings(ctx context.Context, request *connect.Request[wqkvv1.SetSettingsRequest]) (*settingsResponse, error) {
	if len(request.Msg.Values) == 0 {
		return nil, newError(connect.CodeInvalidArgument, "values is empty, expected at least one setting")
	}
	clusterMap, err := s.changeSettings(ctx, func(current *placement.Map) (*placement.Map, error) {
		next, err := current.ChangeSettings(request.Msg.Values, request.Msg.Confirm)
		if err != nil || next.HistoryRetention <= current.HistoryRetention {
			return next, err
		}
		now, err := s.node.WaitForTimeBounds(ctx)
		if err != nil {
			return nil, err
		}
		if current.HistoryRetention == 0 {
			if err := now.CheckHistoryStart(); err != nil {
				return nil, err
			}
		}
		// A later time would delete changes that both retentions keep.
		next.NoteRetentionEnd(current, now.EarliestMs)
		return next, nil
	})
	if errors.Is(err, node.ErrNoPeerClock) {
		return nil, connect.NewError(connect.CodeUnavailable, node.ErrNoPeerClock)
	}
	if errors.Is(err, engine.ErrFastClock) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.Unwrap(err))
	}
	if err != nil {
		return nil, err
	}
	return listSettings(clusterMap), nil
}

// changeSettings is changeMap, and then waits until no shard can act on the earlier settings. A repeat continues the wait.
func (s *server) changeSettings(ctx context.Context, change mapChange) (*placement.Map, error) {
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	var confirmed *placement.Map
	for {
		// The shards confirm this map or a later one, and after a rollback a later one need not contain the change.
		clusterMap, err := s.changeMap(ctx, change)
		if err != nil || confirmed != nil && clusterMap.Settings == confirmed.Settings {
			return clusterMap, err
		}
		if err := s.waitForSettings(ctx, clusterMap); err != nil {
			return nil, err
		}
		confirmed = clusterMap
	}
}

// waitForSettings gives clusterMap to every node that answers, and waits until each shard has committed its settings.
func (s *server) waitForSettings(ctx context.Context, clusterMap *placement.Map) error {
	pushContext, cancel := shortenDeadline(ctx, queryTimeout)
	defer cancel()
	if err := joinErrors(s.pushMap(pushContext, clusterMap, listCurrentNodes(clusterMap), 0)); err != nil {
		s.config.Logger.Warn("some nodes get the settings later, by gossip", "version", clusterMap.Version, "error", err)
	}
	shardCount := math.MaxInt
	var nodeNames []string
	for interval := minSettingsPollInterval; ; interval = min(2*interval, maxSettingsPollInterval) {
		// A confirmation is final, and a round that the deadline has cut short would name healthy nodes.
		count, names := s.collectStatus(ctx, clusterMap, statusQuery{}).FindUnconfirmedSettings()
		if count < shardCount {
			shardCount, nodeNames = count, names
		}
		if shardCount == 0 {
			return nil
		}
		if !timeutil.Sleep(ctx, interval) {
			const format = "the settings are stored, but %d of %d shards may still act on the earlier ones, and wait for these nodes: %s. " +
				"Each shard adopts the settings once it has a leader with cluster map %d; repeat the command to confirm that"
			return newError(connect.CodeUnavailable, format, shardCount, len(clusterMap.Shards), strings.Join(nodeNames, ", "), clusterMap.Version)
		}
	}
}

// watchLoggedSettings runs until ctx ends. If a shard that this node leads has newer settings than the node's map, it
// adopts the committed map, and restores the settings in that if a rollback has removed them.
func (s *server) watchLoggedSettings(ctx context.Context) {
	for timeutil.Sleep(ctx, maxSettingsPollInterval) {
		logged, err := s.node.FindSupersedingSettings(ctx)
		if err != nil || logged.Revision == 0 {
			continue
		}
		_, err = s.changeMap(ctx, func(current *placement.Map) (*placement.Map, error) {
			next := current.RecoverSettings(logged)
			if next != current {
				s.config.Logger.Warn("the cluster map has lost settings that a shard has logged; check `wqkv settings`", "revision", logged.Revision)
			}
			return next, nil
		})
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("a shard has newer settings than this node's cluster map", "revision", logged.Revision, "error", err)
		}
	}
}

func listSettings(clusterMap *placement.Map) *settingsResponse {
	list := &wqkvv1.SettingList{}
	for _, setting := range placement.ListSettings() {
		list.Settings = append(list.Settings, &wqkvv1.Setting{
			Name:        setting.Name,
			Value:       fmt.Sprint(setting.GetValue(clusterMap)),
			Changeable:  setting.IsChangeable(),
			Description: setting.Description,
		})
	}
	return connect.NewResponse(list)
}
