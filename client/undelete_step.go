package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// restoreKey returns the action that it has taken, or "" if the key needs none.
func (u *undeletion) restoreKey(ctx context.Context, history keyHistory) (UndeleteAction, error) {
	action, err := u.selectAction(ctx, history)
	isUnchanged := Condition{IfLatestVersion: cmp.Or(history.latest.revision, history.latest.Version)}
	switch {
	case err != nil || u.DryRun:
	case action == UndeleteUnmark:
		err = u.removeMarkers(ctx, history, isUnchanged)
	case action == UndeleteCopy:
		err = u.copyVersion(ctx, *history.target, isUnchanged)
	case action == UndeleteDelete:
		err = u.client.Delete(ctx, u.bucket, history.latest.Key, &DeleteOptions{Condition: isUnchanged})
	}
	switch {
	case errors.Is(err, ErrPreconditionFailed), errors.Is(err, ErrKeyNotFound), errors.Is(err, ErrVersionNotFound):
		return UndeleteSkipChanged, nil
	case errors.Is(err, ErrUnreadable):
		return UndeleteSkipUnreadable, nil
	default:
		return action, err
	}
}

// removeMarkers removes the latest marker last, so that condition holds for all of them.
func (u *undeletion) removeMarkers(ctx context.Context, history keyHistory, condition Condition) error {
	for index, marker := range slices.Backward(history.markers) {
		options := &DeleteOptions{VersionID: marker, Condition: condition}
		if index == 0 {
			// The target may have expired since it was listed, and the removal would then expose an older version.
			options.ifOlderVersion = history.target.Version
		}
		err := u.client.Delete(ctx, u.bucket, history.latest.Key, options)
		if err != nil && (index == 0 || !errors.Is(err, ErrVersionNotFound)) {
			return err
		}
	}
	return nil
}

func (u *undeletion) copyVersion(ctx context.Context, target ObjectInfo, condition Condition) error {
	source := CopySource{Bucket: u.bucket, Key: target.Key, GetOptions: GetOptions{VersionID: target.VersionID}}
	if target.PartCount > 0 {
		return u.copyParts(ctx, source, condition)
	}
	_, err := u.client.Copy(ctx, u.bucket, target.Key, source, &PutOptions{
		Condition: condition, Verify: target.Checksum.getValue,
	})
	return err
}

// copyParts keeps the boundaries of the parts, and so the ETag.
func (u *undeletion) copyParts(ctx context.Context, source CopySource, condition Condition) (err error) {
	object, err := u.client.Get(ctx, u.bucket, source.Key, &GetOptions{
		VersionID: source.VersionID, OmitContent: true, IncludeParts: true,
	})
	if err != nil {
		return err
	}
	defer object.Close()
	upload, err := u.client.CreateUpload(ctx, u.bucket, source.Key, &UploadOptions{
		Headers: object.Headers, Condition: condition,
		ChecksumAlgorithm: object.Checksum.Algorithm, ChecksumIsComposite: object.Checksum.IsComposite,
	})
	if err != nil {
		return err
	}
	defer func() {
		if reference, _ := encodeUpload(upload); err != nil {
			u.client.cleanUp(ctx, upload.getTarget(), err, newAbortUploadMutation(reference))
		}
	}()
	parts := make([]Part, len(object.Parts))
	for index, part := range object.Parts {
		source.PartNumber = index + 1
		err := retryOverloaded(ctx, func() (err error) {
			options := &PutOptions{Verify: part.Checksum.getValue}
			parts[index], err = u.client.CopyPart(ctx, upload, source.PartNumber, source, options)
			return err
		})
		if err != nil {
			return err
		}
	}
	_, err = u.client.CompleteUpload(ctx, upload, parts, &CompleteOptions{
		Verify: func(UploadInfo, []Part) (Checksum, error) { return object.Checksum, nil },
	})
	return err
}

// getValue is a PutOptions.Verify that stores c.
func (c Checksum) getValue() (Checksum, error) {
	return c, nil
}
