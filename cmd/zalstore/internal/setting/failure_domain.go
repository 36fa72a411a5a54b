package setting

import "github.com/zalvora/zalstore/internal/protocol"

// FailureDomain is a flag value that is empty, or a name that protocol.ValidateFailureDomain accepts.
type FailureDomain string

func (d *FailureDomain) Set(text string) error {
	if text != "" {
		if err := protocol.ValidateFailureDomain(text); err != nil {
			return err
		}
	}
	*d = FailureDomain(text)
	return nil
}

func (d *FailureDomain) String() string { return string(*d) }

func (*FailureDomain) Type() string { return "name" }
