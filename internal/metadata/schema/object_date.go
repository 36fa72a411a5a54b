package schema

// GetModifiedUnixMillis returns the date of the object.
func (o *ObjectRow) GetModifiedUnixMillis() int64 {
	return o.modifiedUnixMillis
}

// RaiseDate makes the date of the object at least unixMillis.
func (o *ObjectRow) RaiseDate(unixMillis int64) {
	o.modifiedUnixMillis = max(o.modifiedUnixMillis, unixMillis)
}

// HasSecondOf reports whether the date of the object and unixMillis are equal as HTTP dates.
func (o *ObjectRow) HasSecondOf(unixMillis int64) bool {
	return o.modifiedUnixMillis/1000 == unixMillis/1000
}

// DecodeRemovedDate decodes a row of TableRemovedDate.
func DecodeRemovedDate(r Reader, key, value []byte) (unixMillis int64) {
	d := decoder{remaining: value}
	unixMillis = int64(d.readUvarint())
	CheckRow(r, key, d.err)
	return unixMillis
}
