package statuspage

import (
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/event"
)

// maxListedEventsPerKind keeps frequent elections from hiding the vote changes and faults.
const maxListedEventsPerKind = 5

var eventSeverities = map[string]severity{
	event.NodeFaulty.String(): severitySlow, event.NodeHealthy.String(): severityHealthy,
	event.DiskRollback.String(): severityDown, event.ReplicaStopped.String(): severityDown, event.DiskDamaged.String(): severityDown,
}

type eventView struct {
	*wqkvv1.Event
	Title    string
	Severity severity
	End      moment
	// StartClock is empty if it equals End.Clock.
	StartClock string
}

type eventList struct {
	limitedList[eventView]
	// UncertainCount further events may concern the selected shard.
	UncertainCount int
}

// moment is a past time, as a clock reading and relative to the page's time.
type moment struct{ Clock, Age string }

func describeMoment(past, now time.Time) moment {
	layout := time.TimeOnly
	if now.Sub(past) > 12*time.Hour {
		layout = time.DateTime
	}
	return moment{past.UTC().Format(layout), humanize.RelTime(past, now, "ago", "ahead")}
}

func listEvents(events []*wqkvv1.Event, now time.Time, selected selection) (list eventList) {
	countByKind := map[string]int{}
	for _, candidate := range events {
		if !selected.includesEvent(candidate) {
			if selected.mayIncludeEvent(candidate) {
				list.UncertainCount++
			}
			continue
		}
		level, isListed := eventSeverities[candidate.Kind]
		if !isListed {
			level = severityNotice
		}
		if countByKind[candidate.Kind]++; countByKind[candidate.Kind] > maxListedEventsPerKind {
			list.OmittedCount++
			continue
		}
		view := eventView{Event: candidate, Title: strings.ReplaceAll(candidate.Kind, "_", " "), Severity: level, End: describeMoment(time.UnixMilli(candidate.LastUnixMs), now)}
		if start := describeMoment(time.UnixMilli(candidate.FirstUnixMs), now); start.Clock != view.End.Clock {
			view.StartClock = start.Clock
		}
		list.Items = append(list.Items, view)
	}
	return list
}
