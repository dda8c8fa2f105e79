package security

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// ReadDenyList returns the certificate names in the file at path: one per line, with comments after #.
// It refuses text that could only be a mistake, because such an entry would silently deny nobody.
func ReadDenyList(path string) (map[string]bool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load deny list: %w", err)
	}
	names := map[string]bool{}
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		name, _, _ := strings.Cut(line, "#")
		name = strings.TrimSpace(name)
		if strings.ContainsFunc(name, isInvalidInName) || strings.ContainsRune(strings.TrimSpace(line), '\r') {
			return nil, fmt.Errorf("load deny list: %s line %d is %.80q, expected one certificate name in UTF-8, without spaces or quotes", path, index+1, line)
		}
		if name != "" {
			names[name] = true
		}
	}
	return names, nil
}

// CheckName refuses a certificate's common name that a deny list cannot contain.
func CheckName(name string) error {
	if name == "" || strings.ContainsFunc(name, isInvalidInName) {
		return fmt.Errorf("the certificate's common name is %.80q, expected a non-empty name without spaces, quotes or any of , ; = #", name)
	}
	return nil
}

func isInvalidInName(character rune) bool {
	return !unicode.IsPrint(character) || character == utf8.RuneError || strings.ContainsRune(` ,;"'=#`, character)
}

// WatchDenyList applies the file at path to the table every reloadInterval, until ctx ends.
// It polls, because open connections must end even if no new one arrives.
func (t *ConnectionTable) WatchDenyList(ctx context.Context, path string, logger *slog.Logger) {
	var previousNames map[string]bool
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		names, err := ReadDenyList(path)
		if wasInvalid := t.isDenyListInvalid.Swap(err != nil); err != nil && !wasInvalid {
			logger.Error("deny list reload failed; the previous list stays in use", "error", err)
		} else if err == nil && (previousNames == nil || !maps.Equal(names, previousNames)) {
			previousNames = names
			logger.Info("deny list loaded", "names", slices.Sorted(maps.Keys(names)), "closed_connections", t.SetDeniedNames(names))
		}
	}
}
