package disk

// ResidentReader finds no page, because only Linux can read without waiting for the disk.
type ResidentReader struct{}

// NewResidentReader returns nil.
func NewResidentReader(SparseFile) *ResidentReader {
	return nil
}

// TryRead returns false.
func (*ResidentReader) TryRead([]byte, int64) bool {
	return false
}
