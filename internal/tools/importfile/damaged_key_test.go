package importfile

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// buildKeyFile returns a file whose line 2 has key, in a syntax that is not an export's.
func buildKeyFile(format Format, key string) string {
	if format == FormatCSV {
		return fmt.Sprintf("account,balance\n\"%s\",5\n", strings.ReplaceAll(key, `"`, `""`))
	}
	return fmt.Sprintf("\n{\"account\": \"%s\", \"balance\": 5}\n", strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(key))
}

func expectDoubtfulKey(t *testing.T, format Format, key, cause string) {
	t.Helper()
	content := buildKeyFile(format, key)
	expectRefusal(t, content, ReadOptions{Format: format}, "line 2: ", cause, "--accept-keys")
	expectRows(t, content, ReadOptions{Format: format, AcceptedKeys: regexp.MustCompile(".*")}, key+"=5 ")
	expectRows(t, content, ReadOptions{Format: format, Verbatim: true}, key+"=5 ")
	if _, err := validateFile(t, content, ReadOptions{Format: format}, Expectations{Sum: "5"}); err == nil {
		t.Errorf("%q was accepted with a matching sum, which says nothing about keys", content)
	}
}

func TestJSONKeysGetTheChecksOfCSVKeys(t *testing.T) {
	for key, cause := range map[string]string{
		"700100    ": "space", " a1": "space", "700100.0": "reformatted", "1,234,567": "reformatted", "4.1E+15": "reformatted",
		"Jose\u0301-1": "normalization", "'007": "text marker", "#N/A": "error marker",
	} {
		expectDoubtfulKey(t, FormatJSONLines, key, cause)
	}
	expectRows(t, `{"account": "a1\u0020", "balance": 5}`, ReadOptions{Format: FormatJSONLines}, "a1 =5 ")
}

func TestDamagedKeysAreRefused(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for cause, keys := range map[string][]string{
			"wrong encoding": {"JosÃ©-1", "MÃœLLER-1", "Ð˜Ð²Ð°Ð½-1", "å±±ç”°-1", "Oâ€™Neil-1"},
			"question mark":  {"?ukasz-1", "nguy?n@example.com", "??"},
			"full-width":     {"７００１００", "account/１"},
			"missing value":  {"NULL", "null", "nan", "NaN", "None", "N/A", `\N`},
			"date":           {"2-Jan", "12-Dec"},
			"quotes":         {`"700100"`},
		} {
			for _, key := range keys {
				expectDoubtfulKey(t, format, key, cause)
			}
		}
	}
	expectRefusal(t, buildKeyFile(FormatCSV, "José-1"), ReadOptions{Format: FormatCSV, Encoding: "windows-1252"}, "line 2: ", "wrong encoding", `"José-1"`)
}

func TestOrdinaryKeysAreNotTakenForDamaged(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for _, key := range []string{
			"José", "SÃO PAULO", "MATÚŠ", "LÍŠKA", "Ó’Brien", "Groß–Klein", "Åsa", "Łukasz", "株式会社ＡＢＣ", "（株）山田１",
			"cart?user=1", "faq/why?", "NA", "Nan", "Jan-24", "2-Jana", "null/1", `"a" b`, `12"`, `"`, "1.100", "192.168.100.200",
		} {
			expectRows(t, buildKeyFile(format, key), ReadOptions{Format: format}, key+"=5 ")
		}
	}
}

func TestExportWithDamagedKeyIsAccepted(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		for _, key := range []string{"JosÃ©", "a?b", "NULL", "a1 ", "1.0"} {
			expectRows(t, encodeFile(t, format, [][2]string{{key, "5"}}), ReadOptions{Format: format}, key+"=5 ")
		}
	}
}
