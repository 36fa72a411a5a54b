package chunkstore

// HasUnscannedExtents reports whether read errors may have hidden records from recovery, so that a replica that the
// index lacks may still be on the disk.
func (s *Store) HasUnscannedExtents() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.listSegments(func(g *segment) bool { return len(g.unscanned) > 0 })) > 0
}
