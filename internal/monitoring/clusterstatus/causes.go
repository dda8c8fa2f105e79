package clusterstatus

import (
	"fmt"
	"regexp"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// ClauseSeparator joins the clauses of a table's reason.
const ClauseSeparator = "; "

// verdictPattern captures the node, its health, the cause and the rest of a clause such as "n2 is down (no frames received) and leaves".
var verdictPattern = regexp.MustCompile(`^(\S+) is (down|slow|limited|healthy)( \(.*\))?( and .*)?$`)

// pastTenses has the verbs of the planner's reasons.
var pastTenses = strings.NewReplacer(" is ", " was ", " has ", " had ", " and leaves", " and left", " joins ", " joined ", " regains ", " regained ",
	" should lead and has ", " was to lead and got ", " tolerates ", " tolerated ", " rises", " rose", " return to ", " returned to ", " reaches ", " reached ")

// Tenses restates the causes of events and tables, which were recorded in the present tense. The zero value knows nothing of the present.
type Tenses struct{ healthByNode map[string]string }

// NewTenses takes the present from status.
func NewTenses(status *wqkvv1.ClusterStatus) Tenses {
	healthByNode := map[string]string{}
	hasCutLink := collectCutNodes(status)
	for _, node := range status.Nodes {
		healthByNode[node.Name] = FormatHealth(node)
		if node.Health == Healthy && hasCutLink[node.Name] {
			healthByNode[node.Name] = "cut off from some peers"
		}
	}
	return Tenses{healthByNode}
}

// RestateCause puts all in the past tense, except a verdict that still holds. A verdict is recorded
// at the onset of a fault, when a node whose frames are merely late cannot be told from one that is down.
func (t Tenses) RestateCause(cause string) string {
	clauses := strings.Split(cause, ClauseSeparator)
	for index, clause := range clauses {
		groups := verdictPattern.FindStringSubmatch(clause)
		if groups == nil {
			clauses[index] = pastTenses.Replace(clause)
			continue
		}
		name, recorded, detail := groups[1], groups[2], groups[3]+pastTenses.Replace(groups[4])
		past := fmt.Sprintf("%s was %s%s", name, strings.Replace(recorded, Down, "unresponsive", 1), detail)
		switch current := t.healthByNode[name]; current {
		case recorded:
			clauses[index] = fmt.Sprintf("%s is %s%s", name, recorded, detail)
		case "", Unknown:
			clauses[index] = past
		default:
			clauses[index] = fmt.Sprintf("%s, and is %s now", past, current)
		}
	}
	return strings.Join(clauses, ClauseSeparator)
}
