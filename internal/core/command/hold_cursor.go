package command

import (
	"encoding/base64"
	"errors"
)

// FormatCursor returns the API's form of p.NextCursor, which is empty after the last page.
func (p *HoldPage) FormatCursor() string { return base64.RawURLEncoding.EncodeToString(p.NextCursor) }

// BuildListHolds returns the command for the fields of the API. cursor is empty or a result of HoldPage.FormatCursor.
func BuildListHolds(key, cursor string, limit int) (Command, error) {
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil {
		return Command{}, errors.New("cursor is malformed; expected that of an earlier ListHolds")
	}
	return ListHoldsArguments{Cursor: decoded, Limit: limit}.BuildCommand([]byte(key)), nil
}
