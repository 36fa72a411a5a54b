package async

// TrySend reports whether channel accepted value without blocking.
func TrySend[Value any](channel chan<- Value, value Value) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

// Signal wakes one goroutine that receives from it. Notifications that have not been received are merged.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal {
	return make(Signal, 1)
}

// Notify does not block.
func (s Signal) Notify() {
	TrySend(s, struct{}{})
}
