package bulk

// Every row of an export is a key, however much it resembles a total. An export can lack its boundary marks, so it is
// recognized by its syntax and by its order of key hashes. A file of n other rows has that order once in
// n! cases, and an export with an added row once in n, so the match only lowers a doubt to a note.

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strings"
)

// truncationFalseAlarmRate is the share of complete exports without boundary marks that are taken for truncated.
const truncationFalseAlarmRate = 1e-6

const truncationRemedy = "copy it again or, if the part is intended, pass --expect-rows"

var (
	namespacePattern = regexp.MustCompile(`^[\pL\pN]*[/:_.#|-]`)
	pathPattern      = regexp.MustCompile(`^\p{Ll}[^ ]*[/:][^ ]`)
)

type hashOrderChecker struct {
	lastKeyHash uint64
	lastLine    int
	rowCount    int64
	isUnordered bool
}

func (c *hashOrderChecker) observeKeyHash(keyHash uint64, line int) {
	*c = hashOrderChecker{keyHash, line, c.rowCount + 1, c.isUnordered || keyHash < c.lastKeyHash}
}

// checkCompleteness refuses an export that ends too early. Without boundary marks the test is statistical:
// key hashes are uniform, so all n of them are in the lowest fraction f of their range with probability f^n.
func (c *hashOrderChecker) checkCompleteness(remarks *fileRemarks) error {
	switch {
	case remarks.marks.startCount > remarks.marks.endCount:
		return &LineError{max(c.lastLine, 1), errMissingLastRow}
	case remarks.marks.startCount > 0 || !remarks.hasExportSyntax || c.isUnordered:
		return nil
	}
	fraction, rowCount := float64(c.lastKeyHash)/math.MaxUint64, float64(c.rowCount)
	if math.Pow(fraction, rowCount) >= truncationFalseAlarmRate {
		return nil
	}
	return &LineError{c.lastLine, fmt.Errorf("the file is a truncated export: by the hash of its last key, about %.0f rows are missing after it; %s",
		rowCount/fraction-rowCount, truncationRemedy)}
}

// listExportDoubts is listDoubts for a file in the form of an export. It keeps the case that is far likelier
// a total than a key: the first or last row has a label, and states the sum of all others.
func (f *summaryRowFinder) listExportDoubts() []doubt {
	if namespace := namespacePattern.Find(f.firstRow.Key); namespace != nil && bytes.HasPrefix(f.lastRow.Key, namespace) {
		return nil
	}
	for _, row := range [...]amountRow{f.lastRow, f.firstRow} {
		if f.statesSumOfOthers(row) && !pathPattern.Match(row.Key) && f.isAddedLabel(string(row.Key)) {
			return []doubt{buildSummaryDoubt(row, "has a value that is the sum of the other rows", true)}
		}
	}
	return nil
}

// isAddedLabel judges the key of a row that states the sum of all others. The fewer they are, the more it must differ from their keys.
func (f *summaryRowFinder) isAddedLabel(key string) bool {
	traits, addendCount := getKeyTraits(key), f.netSum.addendCount-1
	hasUniqueTrait := func(trait keyTrait) bool { return traits[trait] && f.groups[trait].rowCount == 1 }
	isUnusual := traits[traitLabel] || hasUniqueTrait(traitNoDigit) || hasUniqueTrait(traitOnlyWords)
	return isNamedLikeTotal(key) && (isUnusual || traits[traitSpace] || isSummaryLabel(key) && key != strings.ToLower(key)) ||
		hasUniqueTrait(traitLabel) && addendCount > 1 || isUnusual && addendCount >= minAddendCount
}
