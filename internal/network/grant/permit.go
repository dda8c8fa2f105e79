package grant

import (
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

// keyOperations has what each kind needs on Command.Key. If that is the prefix of a read, a rule's prefix must begin it too.
var keyOperations = [command.KindCount]Operation{
	command.Get: Read, command.GetAccount: Read, command.ListHolds: Read, command.Lookup: Read,
	command.Scan: Scan, command.ListChanges: History, command.ReadFeed: Watch,
	command.Put: Put, command.Turn: Put | Read, command.Delete: Delete, command.Add: Add, command.Import: Import,
	command.Capture: Capture, command.Void: Void, command.CreateAccount: CreateAccount, command.UpdateAccount: UpdateAccount,
	// Without its write, it is that of an Update. It can show any write's outcome, as a Lookup does, and use up its identity, as a Put does.
	command.Resolve:  Put | Read,
	command.Snapshot: Export, // only a rule with the prefix "" has it
}

// keylessOperations has the kinds that neither read nor change a key. Each needs its operation on some prefix.
var keylessOperations = [command.KindCount]Operation{command.ListAppliedIndexes: Watch, command.BeginImport: Import}

// Permit checks the requests of one certificate against the current grants, so a reload applies to open connections.
// The zero Permit allows everything.
type Permit struct {
	file *File
	name string
}

func (p Permit) getRules() []rule { return p.file.current.Load().table[p.name] }

// findOperations returns the union of what the rules allow on key.
func findOperations[Key string | []byte](rules []rule, key Key) (allowed Operation) {
	for _, candidate := range rules {
		if len(key) >= len(candidate.prefix) && string(key[:len(candidate.prefix)]) == candidate.prefix {
			allowed |= candidate.operations
		}
	}
	return allowed
}

// Allows reports whether all of operations are allowed on the keys that start with prefix. It counts no denial.
func (p Permit) Allows(operations Operation, prefix string) bool {
	return p.file == nil || operations&^findOperations(p.getRules(), prefix) == 0
}

// CheckKeys returns an error unless all of operations are allowed on each of keys, or of prefixes.
func (p Permit) CheckKeys(operations Operation, keys ...string) error {
	if p.file == nil {
		return nil
	}
	rules := p.getRules()
	for _, key := range keys {
		if missing := operations &^ findOperations(rules, key); missing != 0 {
			return p.recordDenial(missing.String(), key)
		}
	}
	return nil
}

// CheckCommand returns an error unless the grants allow request, which must be valid.
func (p Permit) CheckCommand(request *command.Command) error {
	if p.file == nil {
		return nil
	}
	return p.checkAgainst(p.getRules(), request)
}

// AttachScope limits a Capture, a Void or a Resolve of one to the holds that the grants cover, and reports whether that has
// changed request. It follows CheckCommand, which sees only the hold's first key.
func (p Permit) AttachScope(request *command.Command) bool {
	kind := request.Kind
	if request.HasResolvedWrite() {
		kind = request.ResolvedKind
	}
	if p.file == nil || !kind.IsClosing() {
		return false
	}
	rules := p.getRules()
	operation := keyOperations[kind]
	if findOperations(rules, "")&operation != 0 {
		return false
	}
	request.Scope = nil
	for _, candidate := range rules {
		if candidate.operations&(operation|TransferTo) != 0 {
			request.Scope = request.Scope.AppendPrefix(candidate.prefix, candidate.operations&operation != 0)
		}
	}
	if len(request.Scope) == 0 { // a reload has removed the rule since CheckCommand, and an empty scope would be no limit
		request.Scope = request.Scope.AppendPrefix("", false)
	}
	return true
}

// ListPrefixes returns the prefixes on which operation, which must be a single one, is allowed.
func (p Permit) ListPrefixes(operation Operation) (prefixes []string) {
	if p.file == nil {
		return []string{""}
	}
	for _, candidate := range p.getRules() {
		if candidate.operations&operation != 0 {
			prefixes = append(prefixes, candidate.prefix)
		}
	}
	return prefixes
}

func (p Permit) checkAgainst(rules []rule, request *command.Command) error {
	switch kind := request.Kind; {
	case request.HasResolvedWrite(): // it can cancel that write
		write := request.GetResolvedWrite()
		return p.checkKeyed(rules, &write)
	case request.IsProbe():
		return nil
	case keylessOperations[kind] != 0:
		if slices.ContainsFunc(rules, func(candidate rule) bool { return candidate.operations&keylessOperations[kind] != 0 }) {
			return nil
		}
		return p.recordDenial(keylessOperations[kind].String(), "")
	}
	return p.checkKeyed(rules, request)
}

func (p Permit) checkKeyed(rules []rule, request *command.Command) error {
	switch {
	case request.Kind == command.Transfer:
		return p.checkLegs(rules, request)
	case request.Import.IsAccount:
		return p.checkKey(rules, Import|CreateAccount, request.Key)
	case keyOperations[request.Kind] == 0:
		return p.recordDenial(request.Kind.String(), string(request.Key))
	}
	return p.checkKey(rules, keyOperations[request.Kind], request.Key)
}

func (p Permit) checkLegs(rules []rule, request *command.Command) error {
	debit := TransferFrom
	if request.Transfer.HoldTimeoutMs != 0 {
		debit = Hold
	}
	// A negative minimum would give the payee money that the payer never had.
	if request.Transfer.MinBalance < 0 {
		if err := p.checkKey(rules, Overdraw, request.Key); err != nil {
			return err
		}
	}
	var buffer [command.MaxLegs]command.Leg
	for _, leg := range request.AppendLegs(buffer[:0]) {
		if err := p.checkKey(rules, debit, leg.From); err != nil {
			return err
		}
		if err := p.checkKey(rules, TransferTo, leg.To); err != nil {
			return err
		}
	}
	return nil
}

func (p Permit) checkKey(rules []rule, operations Operation, key []byte) error {
	if missing := operations &^ findOperations(rules, key); missing != 0 {
		return p.recordDenial(missing.String(), string(key))
	}
	return nil
}

// recordDenial returns the caller's error. The log omits the key, as it does everywhere.
func (p Permit) recordDenial(operation, key string) error {
	count := p.file.denialCount.Add(1)
	p.file.denialLog.Do(func() {
		p.file.logger.Warn("request denied by the grants", "caller", p.name, "operation", operation, "denial_count", count)
	})
	return fmt.Errorf("certificate %q has no grant of %s for %.128q", p.name, operation, key)
}
