package server

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

type settingsResponse = connect.Response[wqkvv1.SettingList]

func (s *server) GetSettings(context.Context, *connect.Request[wqkvv1.GetSettingsRequest]) (*settingsResponse, error) {
	clusterMap, err := s.getMap()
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
		return current.ChangeSettings(request.Msg.Values, request.Msg.Confirm)
	})
	if err != nil {
		return nil, err
	}
	return listSettings(clusterMap), nil
}

// changeSettings is changeMap, and then gives the map to every node that answers.
func (s *server) changeSettings(ctx context.Context, change mapChange) (*placement.Map, error) {
	clusterMap, err := s.changeMap(ctx, change)
	if err != nil {
		return nil, err
	}
	// Gossip would reach every node too, but the operator expects the change to be in effect when the call returns.
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if err := joinErrors(s.pushMap(ctx, clusterMap, listCurrentNodes(clusterMap), 0)); err != nil {
		s.config.Logger.Warn("some nodes get the settings later, by gossip", "version", clusterMap.Version, "error", err)
	}
	return clusterMap, nil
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
