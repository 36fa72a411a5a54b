package backup

import (
	"context"
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	recountTimeout   = time.Minute
	unverifiedSuffix = ".unverified"
)

// unverifiedSumError means that the copy at path could not be compared with the recount of epoch, which is 0 for none.
type unverifiedSumError struct {
	path  string
	epoch uint64
}

func (e unverifiedSumError) Error() string {
	return "the copy may lack rows, because no verified coordinator has finished adding up its own; it is kept as " +
		e.path + ". Resolve the problems in 'zalstore status', and repeat the command later"
}

// waitForRecount reports whether selectRecount has a result after epoch within recountTimeout.
func waitForRecount(
	ctx context.Context, admin *operator.Client, epoch uint64, onProgress operator.ProgressFunc,
) (isRecounted bool) {
	ctx, cancel := context.WithTimeout(ctx, recountTimeout)
	defer cancel()
	_ = operator.WaitUntil(ctx, func() error {
		report, err := admin.GetReport(ctx)
		if err != nil || report.ClusterVersion < protocol.ClusterVersion1 {
			return nil // The caller's next request reports an outage.
		}
		if isRecounted = selectRecount(report).Epoch > epoch; isRecounted {
			return nil
		}
		const message = "waiting for the coordinators to add up their rows"
		onProgress(message)
		return errors.New(message)
	})
	return isRecounted
}

// selectRecount returns the recount (R19) that most verified voters have among those of the latest epoch. It returns
// the zero value if none has added up its rows, or no value has such a majority.
func selectRecount(report *health.Report) backupfile.Recount {
	var latestEpoch uint64
	countsByValue, countsByEpoch := map[backupfile.Recount]int{}, map[uint64]int{}
	for _, coordinator := range report.Coordinators {
		if check := coordinator.StateCheck; coordinator.IsVoter && check.GetRecount() != nil && !check.IsUnverified {
			countsByValue[backupfile.Recount{Epoch: check.Recount.Epoch, Difference: check.Recount.Difference}]++
			countsByEpoch[check.Recount.Epoch]++
			latestEpoch = max(latestEpoch, check.Recount.Epoch)
		}
	}
	for recount, count := range countsByValue {
		if recount.Epoch == latestEpoch && 2*count > countsByEpoch[latestEpoch] {
			return recount
		}
	}
	return backupfile.Recount{}
}
