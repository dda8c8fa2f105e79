package cli

import (
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"bunting.example/wqkv/internal/core/planner"
)

func TestConfigFileArraySetsEveryElement(t *testing.T) {
	config, err := parseServerConfig(t, `mechanisms = ["votes", "leaders", "hedging"]`)
	if expected := (planner.Mechanisms{MoveVotes: true, MoveLeaders: true}); err != nil || config.Engine.Mechanisms != expected || !config.Engine.Hedging {
		t.Errorf("the engine's options are %+v, error %v", config.Engine, err)
	}
}

func TestConfigFileRefusesWhatAFlagCannotRepresent(t *testing.T) {
	for content, expected := range map[string]string{
		`listen = ["10.0.0.1:7400", "127.0.0.1:7400"]`: `"listen": the value is an array`,
		`tls-deny-list = []`:                           `"tls-deny-list": the value is an array`,
		`mechanisms = [["votes"]]`:                     "element 1",
		`mechanisms = []`:                              "expected none",
		"[tls]":                                        "top level",
		"zone = 1.10":                                  "quoted string",
		"zone = 'a'\nzone = 'b'":                       "zone",
		"zone = a":                                     "line 3, column 8",
		"# A comment.\rzone = 'a'\r":                   "line 3 ends with a lone CR",
	} {
		if _, err := parseServerConfig(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file %q gave error %v, expected %q", content, err, expected)
		}
	}
}

func TestConfigFileSavedOnWindows(t *testing.T) {
	const content = "# Zürich\r\nzone = 'zürich'\r\ncapacity = 3\r\n"
	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	if err != nil {
		t.Fatal(err)
	}
	for _, encoded := range []string{content, "\ufeff" + content, utf16Content} {
		settings := map[string]string{}
		err := parseConfigFile(strings.NewReader(encoded), func(name, value string) error {
			settings[name] = value
			return nil
		})
		if err != nil || !maps.Equal(settings, map[string]string{"zone": "zürich", "capacity": "3"}) {
			t.Errorf("file %q gave %v, error %v", encoded, settings, err)
		}
	}
}
