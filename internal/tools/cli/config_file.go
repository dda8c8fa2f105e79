package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// listSettings are the settings whose flag takes a comma-separated list.
var listSettings = []string{"mechanisms"}

var loneCarriageReturnPattern = regexp.MustCompile(`\r([^\n]|$)`)

// parseConfigFile is an ff.ConfigFileParser for TOML that calls set once per key. The parser
// of ff calls it once per array element, so that a flag keeps only the last.
func parseConfigFile(file io.Reader, set func(name, value string) error) error {
	content, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	if err != nil {
		return fmt.Errorf("read the config file: %w", err)
	}
	if match := loneCarriageReturnPattern.FindIndex(content); match != nil {
		return fmt.Errorf("config file line %d ends with a lone CR, which TOML forbids; save the file with LF or CRLF line endings",
			1+strings.Count(string(content[:match[0]]), "\n"))
	}
	var settings map[string]any
	if err := toml.Unmarshal(content, &settings); err != nil {
		if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, column := decodeError.Position()
			return fmt.Errorf("config file line %d, column %d: %w", line, column, err)
		}
		return fmt.Errorf("config file: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		value, err := formatSetting(settings[name], slices.Contains(listSettings, name))
		if err != nil {
			return fmt.Errorf("config file key %q: %w", name, err)
		}
		if err := set(name, value); err != nil {
			return err
		}
	}
	return nil
}

// formatSetting returns a decoded TOML value in the syntax of a flag.
func formatSetting(value any, isList bool) (string, error) {
	switch value := value.(type) {
	case string, int64, bool:
		return fmt.Sprint(value), nil
	case []any:
		if !isList {
			return "", errors.New("the value is an array, expected a single value")
		}
		elements := make([]string, len(value))
		for index, element := range value {
			var err error
			if elements[index], err = formatSetting(element, false); err != nil {
				return "", fmt.Errorf("element %d: %w", index+1, err)
			}
		}
		return strings.Join(elements, ","), nil
	case map[string]any:
		return "", errors.New("the value is a table, expected all settings at the top level")
	}
	// Decoding does not preserve the text of a float or a date: 1.10 would become 1.1.
	return "", fmt.Errorf("the value %v is a float or a date, expected an integer, a boolean or a quoted string", value)
}
