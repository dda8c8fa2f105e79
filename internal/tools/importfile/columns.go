package importfile

import (
	"fmt"
	"slices"
	"strings"
)

// More than one match in a list is ambiguous.
var (
	defaultKeyNames   = []string{"key", "account", "account_id", "id"}
	defaultValueNames = []string{"value", "balance", "amount"}
)

// columnSelector finds the key or the value among the names of a CSV header or a JSON object.
type columnSelector struct {
	names []string
	flag  string
}

func (o ReadOptions) buildSelectors() (key, value columnSelector) {
	key, value = columnSelector{defaultKeyNames, "--key-column"}, columnSelector{defaultValueNames, "--value-column"}
	if o.KeyColumn != "" {
		key.names = []string{normalizeName(o.KeyColumn)}
	}
	if o.ValueColumn != "" {
		value.names = []string{normalizeName(o.ValueColumn)}
	}
	return key, value
}

func normalizeName(name string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), " ", "_")
}

// findColumn returns the index of the selected name among normalizedNames, or -1 if there is none.
func (s columnSelector) findColumn(normalizedNames []string) (int, error) {
	foundIndex := -1
	for index, name := range normalizedNames {
		if !slices.Contains(s.names, name) {
			continue
		} else if foundIndex >= 0 {
			return foundIndex, fmt.Errorf("columns %q and %q are ambiguous; rename one, or choose with %s", normalizedNames[foundIndex], name, s.flag)
		}
		foundIndex = index
	}
	return foundIndex, nil
}

func (s columnSelector) String() string {
	return fmt.Sprintf("%s (or set %s)", strings.Join(s.names, ", "), s.flag)
}

// isAmountColumn reports whether a value column's name implies integers.
func isAmountColumn(normalizedName string) bool {
	return normalizedName == "balance" || normalizedName == "amount"
}
