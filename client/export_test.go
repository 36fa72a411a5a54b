package client

// SetMaxLookupBytes must precede the client's first request.
func (c *Client) SetMaxLookupBytes(maxBytes uint32) {
	c.maxLookupBytes = maxBytes
}
