package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/wqkv/internal/tools/bulk"
)

func isJSONOutput(command *cobra.Command) bool { return command.Flag("json").Value.String() == "true" }

// printResult prints result as one line of JSON under --json, and otherwise calls printText.
// Tab-separated cells of the text are aligned in columns.
func printResult[T any](command *cobra.Command, result T, printText func(io.Writer)) error {
	if isJSONOutput(command) {
		return printJSON(command.OutOrStdout(), result)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

func printJSON(output io.Writer, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		value = convertMessage(message.ProtoReflect())
	}
	encoded, err := marshalJSON(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// marshalJSON returns JSON that is safe for a terminal.
func marshalJSON(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	return bulk.EscapeJSON(encoded), err
}

// convertMessage returns every field of message for encoding/json. protojson is
// unsuitable because it prints 64-bit integers, such as an epoch, as strings.
func convertMessage(message protoreflect.Message) map[string]any {
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for fieldIndex := range fields.Len() {
		field := fields.Get(fieldIndex)
		switch value := message.Get(field); {
		case field.IsList():
			elements := make([]any, value.List().Len())
			for index := range elements {
				elements[index] = convertField(field, value.List().Get(index))
			}
			object[field.TextName()] = elements
		case field.IsMap():
			entries := map[string]any{}
			for key, entry := range value.Map().Range {
				entries[key.String()] = convertField(field.MapValue(), entry)
			}
			object[field.TextName()] = entries
		default:
			object[field.TextName()] = convertField(field, value)
		}
	}
	return object
}

func convertField(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.Fixed64Kind: // a random ID, which a float64 parser would round
		return fmt.Sprintf("%016x", value.Uint())
	case protoreflect.MessageKind:
		if duration, isDuration := value.Message().Interface().(*durationpb.Duration); isDuration {
			return duration.AsDuration().String()
		}
		return convertMessage(value.Message())
	default:
		return value.Interface()
	}
}

func isUnprintable(character rune) bool { return !strconv.IsPrint(character) }

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, isUnprintable)
}

// escapeText returns a key, value or label as it is if that is unambiguous and safe for
// a terminal, and otherwise as a quoted Go string.
func escapeText(text string) string {
	if !isPrintable(text) || strings.HasPrefix(text, `"`) {
		return strconv.Quote(text)
	}
	return text
}

// escapeMessage escapes the control characters of a sentence that may contain users' text.
func escapeMessage(message string) string {
	var escaped strings.Builder
	for _, character := range message {
		if isUnprintable(character) && character != '\t' {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// progressLogger prints a progress line to stderr when it changes, with the elapsed time.
type progressLogger struct {
	command   *cobra.Command
	startTime time.Time
	lastLine  string
}

func newProgressLogger(command *cobra.Command) *progressLogger {
	return &progressLogger{command: command, startTime: time.Now()}
}

func (p *progressLogger) printLine(line string) {
	if line != p.lastLine {
		p.lastLine = line
		p.command.PrintErrf("[%5.1fs] %s\n", time.Since(p.startTime).Seconds(), escapeMessage(line))
	}
}
