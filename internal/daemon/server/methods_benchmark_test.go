package server

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/loadgen"
)

func buildPut(key []byte, value []byte) command.Command {
	return command.Command{
		Kind: command.Put, Key: key, Value: value, RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	}
}

func buildTransfer(number int64, holdTimeoutMs int64) command.Command {
	return command.Command{
		Kind: command.Transfer, Key: formatAccountKey(number), RequestID: command.NewRequestID(),
		Transfer: command.TransferArguments{Destination: formatAccountKey(number + 1), Amount: 1, HoldTimeoutMs: holdTimeoutMs},
	}
}

func buildSettledHold(kind command.Kind) func(int64) []command.Command {
	return func(number int64) []command.Command {
		hold := buildTransfer(number, 60_000)
		return []command.Command{hold, {Kind: kind, Key: hold.Key, RequestID: hold.RequestID}}
	}
}

// BenchmarkMethods times each single-key method through each interface. bench/run-interfaces.sh covers BatchGet and Scan.
func BenchmarkMethods(b *testing.B) {
	const largeKeyCount = 100
	var endpoints []string
	for _, node := range initCluster(b, startNodes(b, 5)) {
		endpoints = append(endpoints, node.url)
	}
	framed, err := loadgen.OpenClientStore(b.Context(), client.Config{Endpoints: endpoints})
	requireNoError(b, err)
	stores := map[string]loadgen.Store{"go": framed}
	for _, name := range []string{"stream", "grpc", "json"} {
		stores[name] = loadgen.HTTPStores[name](endpoints, nil)
	}
	for _, store := range stores {
		defer store.Close()
	}
	largeValue := make([]byte, command.MaxValueBytes)
	formatLargeKey := func(number int64) []byte { return fmt.Append(nil, "large/", number%largeKeyCount) }
	var initial []command.Command
	for number := range int64(accountCount) {
		if initial = append(initial, buildPut(formatAccountKey(number), []byte("1000000000"))); number < largeKeyCount {
			initial = append(initial, buildPut(formatLargeKey(number), largeValue))
		}
	}
	statuses := make(chan command.Status, len(initial))
	for index := range initial {
		framed.Submit(&initial[index], time.Now().Add(waitTimeout), func(result *command.Result) { statuses <- result.Status })
	}
	for range initial {
		if status := <-statuses; status != command.StatusOK {
			b.Fatalf("a Put returned %s", status)
		}
	}
	methods := map[string]func(number int64) []command.Command{
		"Get": func(number int64) []command.Command {
			return []command.Command{{Kind: command.Get, Key: formatAccountKey(number)}}
		},
		"Get-64KiB": func(number int64) []command.Command {
			return []command.Command{{Kind: command.Get, Key: formatLargeKey(number)}}
		},
		"Put": func(number int64) []command.Command {
			return []command.Command{buildPut(formatAccountKey(number), []byte("1000000000"))}
		},
		"Put-64KiB": func(number int64) []command.Command {
			return []command.Command{buildPut(formatLargeKey(number), largeValue)}
		},
		"Put+Delete": func(int64) []command.Command {
			key := []byte(newRequestID())
			return []command.Command{buildPut(key, []byte("1")), {
				Kind: command.Delete, Key: key, RequestID: command.NewRequestID(),
				Condition: command.Condition{Overwrite: true},
			}}
		},
		"Add": func(number int64) []command.Command { return buildMix(5 * number) },
		"Resolve": func(number int64) []command.Command {
			put := buildPut(formatAccountKey(number), []byte("1"))
			return []command.Command{put.BuildResolve()}
		},
		"Transfer":     func(number int64) []command.Command { return []command.Command{buildTransfer(number, 0)} },
		"Hold+Capture": buildSettledHold(command.Capture),
		"Hold+Void":    buildSettledHold(command.Void),
	}
	for _, method := range slices.Sorted(maps.Keys(methods)) {
		for _, name := range slices.Sorted(maps.Keys(stores)) {
			b.Run(method+"/"+name, func(b *testing.B) { runCommands(b, stores[name], methods[method]) })
		}
	}
}
