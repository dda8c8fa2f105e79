package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// results collects the figures of all runs.
var results resultTable

type result struct {
	measured, limit float64
	hasLimit, isMet bool
}

// resultRow is one figure of one case, with an entry for each repeat.
type resultRow struct {
	caseName, figureName string
	runs                 []result
}

type resultTable struct {
	currentCase string
	rows        []resultRow
}

func (t *resultTable) addResult(figureName string, added result) {
	index := slices.IndexFunc(t.rows, func(row resultRow) bool { return row.caseName == t.currentCase && row.figureName == figureName })
	if index < 0 {
		index, t.rows = len(t.rows), append(t.rows, resultRow{caseName: t.currentCase, figureName: figureName})
	}
	t.rows[index].runs = append(t.rows[index].runs, added)
}

func (t *resultTable) printTable() {
	output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(output, "\nCASE\tFIGURE\tMEASURED\tLIMIT\tRESULT")
	var targetCount, missedCount int
	for _, row := range t.rows {
		var measured, limits []string
		missCount := 0
		for _, run := range row.runs {
			measured = append(measured, strconv.FormatFloat(run.measured, 'f', -1, 64))
			if run.hasLimit {
				limits = append(limits, strconv.FormatFloat(run.limit, 'f', -1, 64))
			}
			if run.hasLimit && !run.isMet {
				missCount++
			}
		}
		verdict := ""
		if missCount > 0 {
			verdict, targetCount, missedCount = fmt.Sprintf("MISSED in %d of %d", missCount, len(row.runs)), targetCount+1, missedCount+1
		} else if len(limits) > 0 {
			verdict, targetCount = "met", targetCount+1
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", row.caseName, row.figureName, strings.Join(measured, " "), strings.Join(slices.Compact(limits), " "), verdict)
	}
	fmt.Fprintf(output, "%d of %d targets were met in every run\n", targetCount-missedCount, targetCount)
	_ = output.Flush() // standard output is the only place to report to
}
