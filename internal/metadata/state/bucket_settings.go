package state

// BucketSettings holds the settings of a bucket that other goroutines read from memory. A bucket that is absent or
// new has the zero value.
type BucketSettings struct {
	// HasVersioning is true while versioning is enabled or suspended.
	HasVersioning bool
	// LifecycleRevision is 0 unless the bucket has lifecycle rules.
	LifecycleRevision uint64
	// HasSuspendedRemovals is protocol.BucketLock.IsSuspended.
	HasSuspendedRemovals bool
}

// getSettings accepts a nil b.
func (b *bucket) getSettings() BucketSettings {
	if b == nil {
		return BucketSettings{}
	}
	return BucketSettings{
		HasVersioning: b.hasVersioning(), LifecycleRevision: b.lifecycle.GetRevision(),
		HasSuspendedRemovals: b.hasSuspendedRemovals(),
	}
}

// recordSettings must follow each change of the BucketSettings of the bucket with name.
func (t *bucketTable) recordSettings(name string) {
	if t.changedSettings == nil {
		t.changedSettings = map[string]BucketSettings{}
	}
	t.changedSettings[name] = t.byName[name].getSettings()
}

func (t *bucketTable) listSettings() map[string]BucketSettings {
	settings := make(map[string]BucketSettings, len(t.byName))
	for name, b := range t.byName {
		settings[name] = b.getSettings()
	}
	return settings
}
