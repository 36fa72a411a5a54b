package client

// ExportError gives an internal error its public class.
var ExportError = exportError

// SetMaxLookupBytes must precede the client's first request.
func (c *Client) SetMaxLookupBytes(maxBytes uint32) {
	c.maxLookupBytes = maxBytes
}
