package dataapi

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

func parseRules(rules *wqkvv1.AccountRules) command.RuleChanges {
	if rules == nil {
		return command.RuleChanges{}
	}
	return command.RuleChanges{
		MinBalance: rules.MinBalance, MaxBalance: rules.MaxBalance,
		DebitsBlocked: rules.DebitsBlocked, CreditsBlocked: rules.CreditsBlocked, Closed: rules.Closed,
	}
}

func buildCreateAccountCommand(request *wqkvv1.CreateAccountRequest) (command.Command, error) {
	arguments := command.CreateAccountArguments{Asset: request.Asset, Rules: parseRules(request.Rules), ExpectedVersion: request.ExpectedVersion, Convert: request.Convert}
	return completeWrite(arguments.BuildCommand([]byte(request.Key)), request)
}

func buildCreateAccountResponse(result *command.Result) *wqkvv1.CreateAccountResponse {
	if isApplied(result) {
		return &wqkvv1.CreateAccountResponse{Applied: true, RulesVersion: result.Version}
	}
	return &wqkvv1.CreateAccountResponse{Reason: result.GetRejection(), Version: result.Version}
}

func buildUpdateAccountCommand(request *wqkvv1.UpdateAccountRequest) (command.Command, error) {
	arguments := command.UpdateAccountArguments{Rules: parseRules(request.Rules), ExpectedRulesVersion: request.ExpectedRulesVersion}
	return completeWrite(arguments.BuildCommand([]byte(request.Key)), request)
}

func buildUpdateAccountResponse(result *command.Result) *wqkvv1.UpdateAccountResponse {
	return &wqkvv1.UpdateAccountResponse{Applied: isApplied(result), Reason: result.GetRejection(), RulesVersion: result.Version}
}

func buildGetAccountCommand(request *wqkvv1.GetAccountRequest) (command.Command, error) {
	return command.Command{Kind: command.GetAccount, Key: []byte(request.Key)}, nil
}

func buildGetAccountResponse(result *command.Result) *wqkvv1.GetAccountResponse {
	if result.Status != command.StatusOK {
		return &wqkvv1.GetAccountResponse{Reason: result.Reason.String()}
	}
	account, _ := result.GetAccount() // checkReadValue has accepted it
	return &wqkvv1.GetAccountResponse{Found: true, Account: &wqkvv1.Account{
		Asset: account.Asset, Rules: convertRules(account.Rules.ListChanges()), RulesVersion: account.RulesVersion,
		Balance: account.Balance, HeldAmount: account.HeldAmount,
		PendingDebits: account.PendingDebits, PendingCredits: account.PendingCredits, PendingCount: uint32(account.PendingCount),
	}}
}

func convertRules(rules command.RuleChanges) *wqkvv1.AccountRules {
	return &wqkvv1.AccountRules{
		MinBalance: rules.MinBalance, MaxBalance: rules.MaxBalance,
		DebitsBlocked: rules.DebitsBlocked, CreditsBlocked: rules.CreditsBlocked, Closed: rules.Closed,
	}
}

func buildListHoldsCommand(request *wqkvv1.ListHoldsRequest) (command.Command, error) {
	return command.BuildListHolds(request.Key, request.Cursor, int(request.Limit))
}

func buildListHoldsResponse(result *command.Result) *wqkvv1.ListHoldsResponse {
	page, _ := result.GetHoldPage() // checkReadValue has accepted it
	response := &wqkvv1.ListHoldsResponse{Cursor: page.FormatCursor()}
	for _, hold := range page.Holds {
		message := &wqkvv1.OpenHold{From: string(hold.FirstKey), Amount: hold.Amount, Metadata: string(hold.Metadata), DeferredRefund: hold.IsDeferredRefund}
		message.RequestId, message.IdempotencyKey = formatIdentity(hold.RequestID, hold.IdempotencyKey)
		if hold.ExpiresAtMs != 0 {
			message.ExpiresAt = timestamppb.New(time.UnixMilli(hold.ExpiresAtMs))
		}
		for _, leg := range hold.Legs {
			message.Legs = append(message.Legs, &wqkvv1.Leg{From: string(leg.From), To: string(leg.To), Amount: leg.Amount})
		}
		response.Holds = append(response.Holds, message)
	}
	return response
}

// checkReadValue reports the definite result of a read that its buildResponse could not decode.
func checkReadValue(kind command.Kind, result *command.Result) (err error) {
	if kind == command.GetAccount && result.Status == command.StatusOK {
		_, err = result.GetAccount()
	} else if kind == command.ListHolds {
		_, err = result.GetHoldPage()
	}
	return err
}
