package history

import (
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// transitionAge is the age, and so the period of the scans, of the rule that RunConversionWorker races.
const transitionAge = time.Second

// RunConversionWorker is RunWorker for the keys under "convertible/". It overwrites or deletes each of them once, at
// about the time of its conversion by a rule with an age of 1 s. No later write hides the result of that race.
func (w *Workload) RunConversionWorker(ctx context.Context, store Store) {
	w.repeatRequests(ctx, store, worker.raceConversion)
}

func (w worker) raceConversion(ctx context.Context) Operation {
	key := fmt.Sprintf("%sconvertible/%d", w.Prefix, w.convertibleKeyCount.Add(1))
	putObject := func() Operation {
		return w.Recorder.Put(ctx, w.store, w.newWrite(key), w.drawContent(protocol.MinStripedChunkBytes))
	}
	putObject()
	time.Sleep(transitionAge + w.drawDuration(transitionAge))
	if w.random.IntN(3) == 0 {
		w.Recorder.Delete(ctx, w.store, w.newWrite(key))
	} else {
		putObject()
	}
	return w.readRange(ctx, key)
}
