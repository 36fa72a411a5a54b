package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"maps"
	"reflect"
	"slices"
	"time"
)

// maxRemovedMarkers bounds the memory and the requests for one key. A version behind more markers is copied.
const maxRemovedMarkers = 1000

// keyHistory summarizes a key's versions from the latest back to the target, which is the one to restore.
type keyHistory struct {
	latest VersionInfo
	// target is nil if no remaining version was current at the time to restore. It may be a delete marker.
	target *ObjectInfo
	// markers holds the versions after target, newest first, unless needsCopy is set.
	markers   []VersionID
	needsCopy bool
	// wasAbsent means that the versions prove that the key had no object at the time to restore. A missing target does
	// not, because it may have been removed.
	wasAbsent bool
	// isUnknown means that a version has discarded its record of the time to restore.
	isUnknown bool
}

// addVersion takes the key's versions newest first.
func (h *keyHistory) addVersion(version VersionInfo, at time.Time) {
	if h.target != nil {
		return
	}
	h.wasAbsent = version.isFirst && version.Modified.After(at) && !version.absentSince.After(at)
	h.isUnknown = h.isUnknown || version.isUnknownAt(at)
	switch {
	case at.IsZero() && !version.IsDeleteMarker, !at.IsZero() && version.wasCurrentAt(at):
		h.target, h.wasAbsent = &version.ObjectInfo, version.IsDeleteMarker
	case version.IsDeleteMarker && len(h.markers) < maxRemovedMarkers:
		h.markers = append(h.markers, version.VersionID)
	default:
		h.needsCopy = true
	}
}

// wasCurrentAt needs both dates, because the version that followed v may have been removed.
func (v *VersionInfo) wasCurrentAt(instant time.Time) bool {
	for interval := range slices.Chunk(v.hiddenDates[len(v.hiddenDates)%2:], 2) {
		if !interval[0].After(instant) && interval[1].After(instant) {
			return false
		}
	}
	return !v.isUnknownAt(instant) && !v.Modified.After(instant) && (v.IsLatest || v.NoncurrentSince.After(instant))
}

// isUnknownAt reports whether v existed at instant, but has been promoted too often since to record its state then.
func (v *VersionInfo) isUnknownAt(instant time.Time) bool {
	return len(v.hiddenDates)%2 == 1 && !v.Modified.After(instant) && v.hiddenDates[0].After(instant)
}

func (h *keyHistory) hasChanged() bool {
	return h.needsCopy || len(h.markers) > 0
}

func (h *keyHistory) hasTargetObject() bool {
	return h.target != nil && !h.target.IsDeleteMarker
}

func (h *keyHistory) getTargetObject() ObjectInfo {
	if h.hasTargetObject() {
		return *h.target
	}
	return ObjectInfo{Key: h.latest.Key}
}

// listHistories iterates over the selected keys whose latest version is not the target.
func (u *undeletion) listHistories(ctx context.Context, key string) iter.Seq2[keyHistory, error] {
	return func(yield func(keyHistory, error) bool) {
		var history keyHistory
		for version, err := range u.client.listSelectedVersions(ctx, u.bucket, key, u.Recursive) {
			if err != nil {
				yield(keyHistory{}, err)
				return
			}
			if version.Key != history.latest.Key {
				if history.hasChanged() && !yield(history, nil) {
					return
				}
				history = keyHistory{latest: version}
			}
			history.addVersion(version, u.At)
		}
		if history.hasChanged() {
			yield(history, nil)
		}
	}
}

// selectAction returns "" if the key already has the content that it should have.
func (u *undeletion) selectAction(ctx context.Context, history keyHistory) (UndeleteAction, error) {
	action, isDeleted := UndeleteUnmark, history.latest.IsDeleteMarker
	switch {
	case history.hasTargetObject():
		if isEqual, err := u.areVersionsEqual(ctx, history.latest.ObjectInfo, *history.target); isEqual || err != nil {
			return "", err
		} else if history.needsCopy || u.KeepMarkers {
			action = UndeleteCopy
		}
	case isDeleted && history.target != nil && !history.needsCopy:
		return "", nil
	case history.target == nil && history.isUnknown:
		return UndeleteSkipUnknown, nil
	case isDeleted || !u.DeleteNewer:
		return UndeleteSkipNewer, nil
	case !history.wasAbsent || u.precedesBucket:
		return UndeleteSkipUnknown, nil
	default:
		action = UndeleteDelete
	}
	if u.isProtected(history.latest) {
		return UndeleteSkipChanged, nil
	}
	return action, nil
}

// isProtected reports whether version was written, promoted or tagged after u.Until. It compares dates, because a put's
// date is that of its commit, whereas its version ID is assigned when it begins.
func (u *undeletion) isProtected(version VersionInfo) bool {
	return !u.Until.IsZero() && (version.Modified.After(u.Until) || version.changed.After(u.Until))
}

// areVersionsEqual recognizes the copy that an earlier call has made.
func (u *undeletion) areVersionsEqual(ctx context.Context, latest, target ObjectInfo) (bool, error) {
	if latest.IsDeleteMarker || latest.ETag != target.ETag || latest.Size != target.Size {
		return false, nil
	}
	latest, err := u.client.HeadVersion(ctx, u.bucket, latest.Key, latest.VersionID)
	if err != nil {
		return false, err
	}
	target, err = u.client.HeadVersion(ctx, u.bucket, target.Key, target.VersionID)
	if err != nil || !maps.Equal(latest.Headers, target.Headers) || !reflect.DeepEqual(latest.Checksum, target.Checksum) {
		return false, err
	}
	// MD5 has known collisions.
	latestHash, err := u.hashContent(ctx, latest)
	if errors.Is(err, ErrUnreadable) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	targetHash, err := u.hashContent(ctx, target)
	return bytes.Equal(latestHash, targetHash), err
}

func (u *undeletion) hashContent(ctx context.Context, version ObjectInfo) ([]byte, error) {
	object, err := u.client.Get(ctx, u.bucket, version.Key, &GetOptions{VersionID: version.VersionID})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, object)
	return hash.Sum(nil), err
}
