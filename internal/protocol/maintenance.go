package protocol

// AllowsMaintenance reports whether every chunk is known to stay readable and, if requiresPuts is set, puts continue.
func (p *MaintenancePreview) AllowsMaintenance(requiresPuts bool) bool {
	return p.Chunks.GetUnreadableCount() == 0 && p.Chunks.GetIsComplete() && (p.AcceptsPuts || !requiresPuts)
}
