package shard

import (
	"io"
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
)

// Salvage is a replica's applied state and the entries after it. Without a leader, nobody may know that they are committed.
type Salvage struct {
	view         *kv.View
	appliedIndex uint64
	// commands has nil for an entry of another kind.
	commands [][]byte
}

// BeginSalvage copies the unapplied entries through index, up to one that this release cannot decode. BuildView must follow.
func (s *Shard) BeginSalvage(index uint64) Salvage {
	salvage := Salvage{view: s.OpenView(), appliedIndex: s.GetAppliedIndex()}
	lastIndex := s.indexEntries(min(index, s.replica.GetLog().GetLastIndex()))
	for next := salvage.appliedIndex + 1; next <= lastIndex; next++ {
		payload, isCommand := s.replica.GetLog().GetCommand(next)
		if !isCommand {
			payload = nil
		}
		salvage.commands = append(salvage.commands, slices.Clone(payload))
	}
	return salvage
}

// BuildView applies the entries to a copy of the store, since a later leader may discard them.
// Any goroutine may call it, once. The caller releases view.
func (s Salvage) BuildView() (index uint64, view *kv.View, err error) {
	if len(s.commands) == 0 {
		return s.appliedIndex, s.view, nil
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		defer s.view.Release()
		_, err := s.view.WriteTo(writer)
		writer.CloseWithError(err)
	}()
	store, err := kv.ReadStore(reader)
	if err != nil {
		return 0, nil, err
	}
	index = s.appliedIndex
	for _, encoded := range s.commands {
		if index++; encoded != nil {
			store.Apply(index, encoded, command.HashEncodedKey(encoded), &command.Result{})
		}
	}
	return index, store.OpenView(), nil
}
