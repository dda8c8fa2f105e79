package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const stepSyntax = "NAME:LOAD_AT:START_AT:WARM_UP:DURATION:RATE:CELLS"

// step is one bench run of every tenant. loadAt and startAt count from the schedule's origin.
type step struct {
	name                              string
	loadAt, startAt, warmUp, duration time.Duration
	// rate is in operations per second and generator; 0: closed loop.
	rate int
	// cellCount is the number of cells that hold a tenant's keys; 0: all.
	cellCount int
}

func parseStep(text string) (step, error) {
	fields := strings.Split(text, ":")
	var numbers [6]int
	if len(fields) != len(numbers)+1 {
		return step{}, fmt.Errorf("--step %q must be %s", text, stepSyntax)
	}
	for index, field := range fields[1:] {
		number, err := strconv.ParseUint(field, 10, 31)
		if err != nil {
			return step{}, fmt.Errorf("--step %q must be %s: %w", text, stepSyntax, err)
		}
		numbers[index] = int(number)
	}
	getSeconds := func(index int) time.Duration { return time.Duration(numbers[index]) * time.Second }
	return step{fields[0], getSeconds(0), getSeconds(1), getSeconds(2), getSeconds(3), numbers[4], numbers[5]}, nil
}
