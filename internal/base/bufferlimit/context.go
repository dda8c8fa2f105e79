package bufferlimit

import "context"

type accountKey struct{}

// WithAccount returns a context for the requests of account's connection.
func WithAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// GetAccount returns the account of WithAccount, or nil.
func GetAccount(ctx context.Context) *Account {
	account, _ := ctx.Value(accountKey{}).(*Account)
	return account
}
