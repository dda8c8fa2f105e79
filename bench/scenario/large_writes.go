package main

import (
	"fmt"
	"strconv"
	"time"
)

// loadBytesPerSecond is a lower bound, like loadKeysPerSecond.
const loadBytesPerSecond = 32 << 20

// measureLargeWrites compares a light client alone with the same client beside closed loops that write values of valueBytes.
func measureLargeWrites(valueBytes int) func(*run) error {
	const seconds, processCount, concurrency, keyCount = 4, 4, 256, 4096
	return func(r *run) error {
		r.chooseOrigin(1)
		alone := r.startLightClient(seconds)
		if err := r.finishRun(alone); err != nil {
			return err
		}
		r.chooseOrigin(processCount)
		r.origin = r.origin.Add(time.Duration(keyCount*valueBytes) * time.Second / loadBytesPerSecond)
		light := r.startLightClient(seconds)
		heavy := r.startProcesses(processCount, seconds, "--key-prefix", "large/", "--keys", strconv.Itoa(keyCount), "--value-size", strconv.Itoa(valueBytes),
			"--write-percent", "100", "--rate", "0", "--concurrency", strconv.Itoa(concurrency))
		if err := r.finishRun(light, heavy); err != nil {
			return err
		}
		fmt.Printf("changes %+v\n", r.countChanges(0, seconds))
		aloneWrites := printInterval("alone", alone, 0, seconds).Write
		lightWrites := printInterval("light", light, 0, seconds).Write
		heavyWrites := printInterval("heavy", heavy, 0, seconds).Write
		printFigure("large writes, MiB/s", float64(heavyWrites.Succeeded)*float64(valueBytes)/seconds/(1<<20))
		checkNoFailure(light, heavy)
		checkRatio("light client's write p99", lightWrites.P99Ms, 5, aloneWrites.P99Ms)
		return nil
	}
}
