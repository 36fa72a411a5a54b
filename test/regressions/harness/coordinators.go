package harness

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// AddCoordinator runs 'zalstore coordinator add' for at most 10 s.
func (f *Fixture) AddCoordinator(address string) error {
	ctx, cancel := context.WithTimeout(f.T.Context(), 10*time.Second)
	defer cancel()
	return f.Admin.AddCoordinator(ctx, address, func(string) {})
}

func (f *Fixture) RestoreAtOtherAddress(path string) error {
	_, err := recovery.RestoreBackup(f.T.Context(), recovery.Config{
		FS: disktest.New(), DataDirectory: "/successor", Coordinators: []string{"127.0.0.1:8001"}, Address: "127.0.0.1:8001",
		Client: f.Admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil }, OnProgress: IgnoreProgress,
	}, path)
	return err
}

func (f *Fixture) ResumeService(areDisksCurrent bool, abandoned ...*clustertest.Node) (hasWitnesses bool) {
	var addresses []string
	for _, node := range abandoned {
		addresses = append(addresses, node.Address)
	}
	ctx, cancel := context.WithTimeout(f.T.Context(), time.Minute)
	defer cancel()
	plan, err := f.Admin.PlanResumption(ctx, addresses, areDisksCurrent)
	require.NoError(f.T, err)
	hasWitnesses, err = f.Admin.ResumeService(ctx, plan, IgnoreProgress)
	require.NoError(f.T, err)
	return hasWitnesses
}
