package schema

// GetModifiedUnixMillis returns the date of the object.
func (o *ObjectRow) GetModifiedUnixMillis() int64 {
	return o.modifiedUnixMillis
}

// RaiseDate makes the date of the object at least that of previous.
func (o *ObjectRow) RaiseDate(previous *ObjectRow) {
	o.modifiedUnixMillis = max(o.modifiedUnixMillis, previous.modifiedUnixMillis)
}
