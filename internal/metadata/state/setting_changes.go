package state

import (
	"bytes"
	"errors"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// IsSettingMutation reports whether the home cell must order mutation, and deliver its result to every cell.
func IsSettingMutation(mutation *protocol.Mutation) bool {
	entry := findOperation(&protocol.Command{Operation: &protocol.Command_Mutation{Mutation: mutation}})
	return entry != nil && entry.scope == scopeSetting
}

// checkSettingChange returns a refusal if c changes a setting that this cell may not change now (R32). That refusal is
// never stored as an outcome.
func (m *Machine) checkSettingChange(c *Command) *protocol.Outcome {
	if c.operation == nil || c.operation.scope != scopeSetting || !m.cells.HasCellList() {
		return nil
	}
	if err := CheckIsOrderingSettings(m.cells); err != nil {
		return toCodedRefusal(err)
	}
	if m.cells.Undelivered != nil {
		return newRefusal(protocol.Code_UNAVAILABLE, "the previous change of a setting has not reached every cell")
	}
	return nil
}

// CheckIsOrderingSettings returns an error unless cells is the state of a home cell that is neither fenced nor
// suspended.
func CheckIsOrderingSettings(cells *protocol.CellState) error {
	if !cells.IsHomeCell() {
		return protocol.Errorf(protocol.Code_WRONG_CELL, "cell %d changes no settings: the home cell is cell %d",
			cells.Cell, cells.GetHomeCell())
	}
	return cells.CheckNotReconciling()
}

// applyOperation executes c, and gives a change of a setting the next revision.
func (m *Machine) applyOperation(c *Command) *protocol.Outcome {
	outcome := c.operation.apply(m, &c.message)
	if c.operation.scope != scopeSetting || !m.cells.HasCellList() || outcome.Code != protocol.Code_OK {
		return outcome
	}
	m.changeCells(func(cells *protocol.CellState) {
		if cells.SettingsRevision++; cells.HasSeveralCells() {
			cells.Undelivered = &protocol.UndeliveredSettings{
				Key: c.operation.settingKey(&c.message), RequestId: c.message.GetMutation().GetRequest().GetId(),
			}
		}
	})
	return outcome
}

// checkIsDelivered keeps a repetition of request from learning of a success that some cell may lack.
func (m *Machine) checkIsDelivered(request *protocol.Request) *protocol.Outcome {
	if undelivered := m.cells.Undelivered; undelivered != nil && bytes.Equal(undelivered.RequestId, request.Id) {
		return newRefusal(protocol.Code_OUTCOME_UNKNOWN, "the request's change has not reached every cell")
	}
	return nil
}

func validateDelivery(delivery *protocol.DeliverSetting) error {
	keys := delivery.Page.GetRange()
	if findSettingKind(keys.GetStart()) == nil || !keys.EqualVT(protocol.NewSettingRange(keys.Start)) {
		return errors.New("page of a delivery does not have the range of one known key")
	}
	return validateSettingsPage(delivery.Page)
}

// deliverSetting applies the home cell's changes in order, each once.
func (m *Machine) deliverSetting(delivery *protocol.DeliverSetting) *protocol.Outcome {
	if err := m.cells.CheckNotReconciling(); err != nil {
		return toCodedRefusal(err)
	}
	switch revision := m.cells.SettingsRevision; {
	case m.cells.IsHomeCell():
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "cell %d orders the settings itself", m.cells.Cell)
	case delivery.Revision == revision:
		return &protocol.Outcome{}
	case delivery.Revision != revision+1:
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "settings revision is %d, expected %d",
			delivery.Revision, revision+1)
	}
	if _, refusal := m.installSettings(delivery.Page, true); refusal != nil {
		return refusal
	}
	m.changeCells(func(cells *protocol.CellState) {
		cells.SettingsRevision = delivery.Revision
		cells.Undelivered = &protocol.UndeliveredSettings{Key: delivery.Page.Range.Start}
	})
	return &protocol.Outcome{}
}

func (m *Machine) confirmSettings(confirmation *protocol.ConfirmSettings) *protocol.Outcome {
	if confirmation.Revision == m.cells.SettingsRevision && len(m.cells.Undelivered.GetKey()) > 0 {
		m.changeCells(func(cells *protocol.CellState) { cells.Undelivered = nil })
	}
	return &protocol.Outcome{}
}

// CheckBucketIsDelivered returns an error if the state that r reads has a setting of a bucket that another cell may
// lack. An empty bucketName stands for every bucket.
func CheckBucketIsDelivered(r schema.Reader, bucketName string) error {
	undelivered := schema.GetCellState(r).Undelivered
	switch key := undelivered.GetKey(); {
	case undelivered == nil:
		return nil
	case len(key) == 0:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the settings of the cells are being reconciled")
	case findSettingKind(key).isNamedAfterBucket && (bucketName == "" || bucketName == string(key[1:])):
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "a change of bucket %.64q has not reached every cell", key[1:])
	default:
		return nil
	}
}
