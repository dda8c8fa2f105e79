package grant

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
)

const (
	// maxPrefixesPerName bounds the linear search of each request.
	maxPrefixesPerName = 256
	// maxPrefixBytesPerName lets a name's prefixes fit a scope, with their lengths.
	maxPrefixBytesPerName = command.MaxClosingScopeBytes / 2
)

// rule allows operations on the keys that start with prefix.
type rule struct {
	prefix     string
	operations Operation
}

// table has the rules of each certificate name. It is immutable.
type table map[string][]rule

// entry is one [[grant]] of the file.
type entry struct {
	Name       string   `toml:"name"`
	Prefixes   []string `toml:"prefixes"`
	Operations []string `toml:"operations"`
}

// parseTable refuses what could only be a mistake. Every field is required, so that no omission can widen a grant.
func parseTable(content []byte) (table, error) {
	var file struct {
		Entries []entry `toml:"grant"`
	}
	err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff")))).DisallowUnknownFields().Decode(&file)
	if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, _ := decodeError.Position()
		if _, isUnknownField := errors.AsType[*toml.StrictMissingError](err); isUnknownField {
			return nil, fmt.Errorf("line %d: unknown field %.80q, expected [[grant]] with name, prefixes and operations", line, strings.Join(decodeError.Key(), "."))
		}
		return nil, fmt.Errorf("line %d: %w", line, decodeError)
	} else if err != nil {
		return nil, err
	}
	// A file is also empty while a program rewrites it in place.
	if len(file.Entries) == 0 {
		return nil, errors.New("it has no [[grant]], expected at least one")
	}
	parsed := table{}
	for index, listed := range file.Entries {
		if err := parsed.addEntry(listed); err != nil {
			return nil, fmt.Errorf("grant %d: %w", index+1, err)
		}
	}
	return parsed, nil
}

func (t table) addEntry(listed entry) error {
	if err := security.CheckName(listed.Name); err != nil {
		return err
	}
	if len(listed.Prefixes) == 0 || len(listed.Operations) == 0 {
		return errors.New(`prefixes and operations each need an element; the prefix "" covers all keys`)
	}
	var operations Operation
	for _, name := range listed.Operations {
		operation, err := parseOperation(name)
		if err != nil {
			return err
		}
		operations |= operation
	}
	for _, prefix := range listed.Prefixes {
		switch {
		case len(prefix) > command.MaxKeyBytes:
			return fmt.Errorf("a prefix has %d bytes; the limit is %d", len(prefix), command.MaxKeyBytes)
		case prefix != "" && slices.Contains(listed.Operations, Export.String()):
			return fmt.Errorf(`export has the prefix %.80q, expected "": an export receives the transfers in transit of all keys; grant scan or watch instead`, prefix)
		}
		added := rule{prefix, operations}
		if prefix != "" {
			added.operations &^= Export // of "all"
		}
		t[listed.Name] = append(t[listed.Name], added)
	}
	if count := len(t[listed.Name]); count > maxPrefixesPerName {
		return fmt.Errorf("name %q has %d prefixes; the limit is %d", listed.Name, count, maxPrefixesPerName)
	}
	prefixBytes := 0
	for _, added := range t[listed.Name] {
		prefixBytes += len(added.prefix)
	}
	if prefixBytes > maxPrefixBytesPerName {
		return fmt.Errorf("the prefixes of name %q have %d bytes; the limit is %d", listed.Name, prefixBytes, maxPrefixBytesPerName)
	}
	return nil
}
