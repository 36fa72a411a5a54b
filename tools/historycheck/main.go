// Command historycheck runs a recorded workload against a cluster while something else injects faults, and then checks
// the history and the cluster's end state. The exit code is 0 only if every promise held.
//
// Without -skip-end-state, the cluster must have no other clients, and its --deletion-grace must be well below
// -recovery-timeout. SIGINT or SIGTERM ends the workload early and starts the checks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/zalvora/zalstore/test/history"
)

var (
	coordinatorAddresses = flag.String("coordinator-addresses", "", "comma-separated `host:port` list")
	secretFile           = flag.String("secret-file", "", "`file` that holds the cluster secret")
	gatewayURLs          = flag.String("gateways", "", "comma-separated `URLs` of S3 gateways to use beside the Go client")
	duration             = flag.Duration("duration", time.Minute, "duration of the workload")
	workerCount          = flag.Int("workers", 24, "number of concurrent requests to a plain bucket")
	featureWorkerCount   = flag.Int("feature-workers", 12,
		"number of concurrent requests to each of two buckets with expiry and a feed, of which one has versions")
	conversionWorkerCount = flag.Int("conversion-workers", 0,
		"number of further requests to the plain bucket, which race a transition rule of 1 s for plain/convertible/")
	thinkTime          = flag.Duration("think-time", 5*time.Millisecond, "mean delay between a worker's requests")
	largeWriteInterval = flag.Duration("large-write-interval", time.Second,
		"time between multi-chunk or multipart writes; 0 disables them")
	recoveryTimeout = flag.Duration("recovery-timeout", 5*time.Minute,
		"time after the workload in which the cluster must reach its end state")
	maxOutage = flag.Duration("max-outage", 20*time.Second,
		"longest time without an acknowledged put; set it above the longest fault")
	skipsEndState = flag.Bool("skip-end-state", false,
		"check only the history and the final reads, as is necessary beside other clients")
	movesSlots = flag.Bool("moves-slots", false, "expect slots to move between cells, which leaves gaps in feeds")
	seed       = flag.Uint64("seed", 1, "seed of the workload")
	outputFile = flag.String("output", "", "`file` to write the history to, as gzipped JSON lines")
	inputFile  = flag.String("input", "", "check the history in this `file` instead of recording one")
)

func main() {
	flag.Parse()
	if err := checkPromises(context.Background()); err != nil {
		log.Fatalf("FAIL: %v", err)
	}
	log.Print("PASS")
}

func checkPromises(ctx context.Context) error {
	if *inputFile != "" {
		operations, err := readHistory(*inputFile)
		if err != nil {
			return err
		}
		return checkHistory(operations)
	}
	if *coordinatorAddresses == "" || *secretFile == "" || *workerCount <= 0 || *thinkTime <= 0 {
		return errors.New("-coordinator-addresses and -secret-file are required, and -workers and -think-time must " +
			"be positive")
	}
	target, err := connectToCluster(ctx)
	if err != nil {
		return err
	}
	err = errors.Join(target.runWorkload(ctx), target.checkRecovery(ctx))
	if *outputFile != "" {
		err = errors.Join(err, writeHistory(*outputFile, target.recorder.GetOperations()))
	}
	return errors.Join(err, checkHistory(target.recorder.GetOperations()))
}

func checkHistory(operations []history.Operation) error {
	fmt.Println(history.Summarize(operations))
	return errors.Join(checkOutages(operations), checkEachStoreWasServed(operations), history.Check(operations))
}

func isAcknowledgedPut(operation history.Operation) bool {
	return operation.Kind == history.KindPut && operation.Outcome == history.OutcomeOK
}

// checkOutages prints the periods in which puts returned but none was acknowledged, and bounds the longest.
func checkOutages(operations []history.Operation) error {
	const minPrintedOutage = 500 * time.Millisecond
	var lastAcknowledgmentTime, longestOutage time.Duration
	for _, operation := range operations {
		if operation.Kind != history.KindPut {
			continue
		}
		outage := operation.ReturnTime - lastAcknowledgmentTime
		longestOutage = max(longestOutage, outage)
		if isAcknowledgedPut(operation) {
			if outage >= minPrintedOutage {
				fmt.Printf("no put was acknowledged for %.1f s after %.1f s\n", outage.Seconds(), lastAcknowledgmentTime.Seconds())
			}
			lastAcknowledgmentTime = operation.ReturnTime
		}
	}
	if longestOutage > *maxOutage {
		return fmt.Errorf("no put was acknowledged for %v, but -max-outage is %v", longestOutage, *maxOutage)
	}
	return nil
}

// checkEachStoreWasServed rejects a history that is valid only because requests failed.
func checkEachStoreWasServed(operations []history.Operation) error {
	if len(operations) == 0 {
		return errors.New("history is empty")
	}
	wasServed := make(map[string]bool)
	for _, operation := range operations {
		wasServed[operation.Store] = wasServed[operation.Store] || isAcknowledgedPut(operation)
	}
	for store := range wasServed {
		if !wasServed[store] {
			return fmt.Errorf("no put through store %q was acknowledged", store)
		}
	}
	return nil
}
