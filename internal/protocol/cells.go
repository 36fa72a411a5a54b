package protocol

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// MaxCellNumber is the highest cell number that fits in an upload ID.
const MaxCellNumber = 63

// maxCellAddressCount bounds the voting and non-voting coordinators of a CellRecord.
const maxCellAddressCount = 64

// Methods by which leaders and operators keep the cells consistent. Only the leader serves them, and each may be
// repeated after an unknown outcome.
var (
	MethodGetCellReport = rpc.NewMethod[CellReportRequest, CellReport](
		200, "GetCellReport", rpc.Control, rpc.TrustedToCoordinator)
	// MethodReadSettings returns a page that begins at the start of the range, and may end earlier.
	MethodReadSettings = rpc.NewMethod[SettingRange, SettingsPage](201, "ReadSettings", rpc.Bulk, rpc.TrustedToCoordinator)
	// MethodApplyCellCommand logs one of the commands of cells.proto. A refusal is an error.
	MethodApplyCellCommand = rpc.NewMethod[Command, Empty](202, "ApplyCellCommand", rpc.Bulk, rpc.TrustedToCoordinator)
)

// CellLeaseDuration is the longest pause after which a coordinator still knows that its cell has not been declared lost
// (R36).
const CellLeaseDuration = 5 * time.Second

// Methods of the cell lease, which every coordinator serves.
var (
	// MethodGetCurrentView is a linearizable read of a view without volumes and slots.
	MethodGetCurrentView = rpc.NewMethod[Empty, View](203, "GetCurrentView", rpc.Control, rpc.TrustedToCoordinator)
	// MethodGrantCellLease is the operator's confirmation that the cell has not been declared lost.
	MethodGrantCellLease = rpc.NewMethod[Empty, Empty](204, "GrantCellLease", rpc.Control, rpc.TrustedToCoordinator)
)

// FindCell returns nil if l, which may be nil, does not have cell.
func (l *CellList) FindCell(cell uint32) *CellRecord {
	index := slices.IndexFunc(l.GetCells(), func(record *CellRecord) bool { return record.Cell == cell })
	if index < 0 {
		return nil
	}
	return l.Cells[index]
}

// HasCellList reports whether the cluster has ever had several cells. s may be nil.
func (s *CellState) HasCellList() bool {
	return s.GetList() != nil
}

// HasSeveralCells reports whether the cluster has several cells now. s may be nil.
func (s *CellState) HasSeveralCells() bool {
	return len(s.GetList().GetCells()) > 1
}

// GetHomeCell returns the number of the cell that orders the changes of settings. s may be nil.
func (s *CellState) GetHomeCell() uint32 {
	if cells := s.GetList().GetCells(); len(cells) > 0 {
		return cells[0].Cell
	}
	return s.GetCell()
}

// IsHomeCell reports whether the cell with state s orders the changes of settings. s may be nil.
func (s *CellState) IsHomeCell() bool {
	return s.GetHomeCell() == s.GetCell()
}

// ListOtherCells returns the records of all cells but the one with state s, which may be nil.
func (s *CellState) ListOtherCells() []*CellRecord {
	return slices.DeleteFunc(slices.Clone(s.GetList().GetCells()),
		func(record *CellRecord) bool { return record.Cell == s.Cell })
}

// Validate checks the limits of r, which may be nil.
func (r *CellRecord) Validate() error {
	switch count := len(r.GetCoordinatorAddresses()); {
	case r.GetCell() > MaxCellNumber:
		return fmt.Errorf("cell number is %d, expected 0 to %d", r.Cell, MaxCellNumber)
	case r.GetClusterId() == 0:
		return fmt.Errorf("cell %d has no cluster ID", r.GetCell())
	case count == 0 || count > maxCellAddressCount:
		return fmt.Errorf("cell %d has %d coordinator addresses, expected 1 to %d", r.Cell, count, maxCellAddressCount)
	default:
		return nil
	}
}

// ListCellNumbers returns the numbers of the cells of l, which may be nil.
func (l *CellList) ListCellNumbers() (numbers []uint32) {
	for _, record := range l.GetCells() {
		numbers = append(numbers, record.Cell)
	}
	return numbers
}

// CheckNotSuspended returns an error if the cell with state s must serve no client (R33). s may be nil.
func (s *CellState) CheckNotSuspended() error {
	if !s.GetIsSuspended() {
		return nil
	}
	return Errorf(Code_UNAVAILABLE, "cell %d is suspended until 'zalstore cell reconcile' has run", s.Cell)
}

// CheckNotReconciling returns an error if the cell with state s must change no setting and no slot (R33).
func (s *CellState) CheckNotReconciling() error {
	if s.GetIsFenced() && !s.IsSuspended {
		return Errorf(Code_UNAVAILABLE,
			"cell %d is fenced until 'zalstore cell add' or 'zalstore cell reconcile' has finished", s.Cell)
	}
	return s.CheckNotSuspended()
}

// NewSettingRange returns the range that has only key.
func NewSettingRange(key []byte) *SettingRange {
	return &SettingRange{Start: key, End: append(slices.Clip(key), 0)}
}

// ContainsKey reports whether r, which may be nil, selects key.
func (r *SettingRange) ContainsKey(key []byte) bool {
	return bytes.Compare(r.GetStart(), key) <= 0 && (len(r.GetEnd()) == 0 || bytes.Compare(key, r.End) < 0)
}

// GenerateReconcileToken returns a random value for CellState.ReconcileToken, which is never 0.
func GenerateReconcileToken() uint64 {
	return rand.Uint64() | 1
}

// NewSuspendCell returns the command that suspends a cell. dataKeyGeneration may be 0.
func NewSuspendCell(dataKeyGeneration uint32) *Command {
	suspension := &SuspendCell{NextToken: GenerateReconcileToken(), DataKeyGeneration: dataKeyGeneration}
	return &Command{Operation: &Command_SuspendCell{SuspendCell: suspension}}
}
