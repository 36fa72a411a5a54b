package metadata

import (
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// These limits bound the size of rows and the work of one command.
const (
	maxNameBytes     = 512
	maxCORSBytes     = 64 << 10
	maxGrantCount    = 1000
	maxChunksPerPart = 1 << 14
	// MaxReplicasPerCommand bounds the replicas of a MarkDamaged and the entries of a DeletionsDone.
	MaxReplicasPerCommand = 4096
)

func validateRange[T int | uint32](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
	return nil
}

func validateRequest(request *protocol.Request) error {
	if length := len(request.GetId()); length != protocol.RequestIDBytes {
		return fmt.Errorf("request ID has %d bytes, expected %d", length, protocol.RequestIDBytes)
	}
	return nil
}

func validateDigests(digests *protocol.Digests) error {
	return cmp.Or(
		validateRange("MD5 length", len(digests.GetMd5()), 0, md5.Size),
		validateRange("checksum length", len(digests.GetChecksum()), 0, protocol.MaxChecksumBytes),
		validateChecksumAlgorithm(digests.GetChecksumAlgorithm()))
}

func validateChecksumAlgorithm(name string) error {
	return validateRange("length of the checksum algorithm", len(name), 0, protocol.MaxChecksumAlgorithmBytes)
}

func validatePrepare(prepare *protocol.Prepare) error {
	write := prepare.Write
	if write.GetOwner() == nil {
		return errors.New("transaction has no owner")
	}
	if err := validateRange("chunk size", write.Size, 1, protocol.MaxChunkBytes); err != nil {
		return err
	}
	if prepare.Replaces != nil {
		return validateVolumeIDs(prepare.VolumeIds, 1)
	}
	return cmp.Or(
		validateVolumeIDs(prepare.VolumeIds, protocol.ReplicaCount),
		validateRequest(write.Request),
		protocol.ValidateKey(write.Owner.Key),
		validateRange("chunk index", write.Owner.ChunkIndex, 0, maxChunksPerPart-1),
		protocol.ValidateHeaders(write.Headers),
		validateDigests(write.Digests))
}

func validateVolumeIDs(ids []protocol.VolumeID, expectedCount int) error {
	if len(ids) != expectedCount {
		return fmt.Errorf("transaction has %d volumes, expected %d", len(ids), expectedCount)
	}
	for index, id := range ids {
		if slices.Contains(ids[:index], id) {
			return fmt.Errorf("transaction names volume %d twice", id)
		}
	}
	return nil
}

// validateMutation checks the fields that mutation would store. A name that only selects a row needs no check.
func validateMutation(mutation *protocol.Mutation) error {
	if err := validateRequest(mutation.Request); err != nil {
		return err
	}
	switch operation := mutation.Operation.(type) {
	case *protocol.Mutation_CreateBucket:
		return protocol.ValidateBucketName(operation.CreateBucket.Bucket)
	case *protocol.Mutation_SetBucketCors:
		return validateRange("size of the CORS configuration", len(operation.SetBucketCors.CorsConfiguration), 0, maxCORSBytes)
	case *protocol.Mutation_PutEmptyObject:
		put := operation.PutEmptyObject
		return cmp.Or(protocol.ValidateKey(put.Key), protocol.ValidateHeaders(put.Headers), validateDigests(put.Digests))
	case *protocol.Mutation_DeleteObject:
		return protocol.ValidateKey(operation.DeleteObject.Key)
	case *protocol.Mutation_CreateUpload:
		upload := operation.CreateUpload.Upload
		return cmp.Or(protocol.ValidateKey(upload.GetKey()), protocol.ValidateHeaders(upload.GetHeaders()),
			validateChecksumAlgorithm(upload.GetChecksumAlgorithm()))
	case *protocol.Mutation_BeginPart:
		return validateRange("part number", operation.BeginPart.Number, 1, protocol.MaxPartCount)
	case *protocol.Mutation_FinishPart:
		return validateDigests(operation.FinishPart.Digests)
	case *protocol.Mutation_CompleteUpload:
		return cmp.Or(validateRange("part count", len(operation.CompleteUpload.PartIds), 1, protocol.MaxPartCount),
			validateDigests(operation.CompleteUpload.Digests))
	case *protocol.Mutation_CreateAccessKey:
		return validateAccessKey(operation.CreateAccessKey.AccessKey)
	case *protocol.Mutation_RefuseRequest:
		if operation.RefuseRequest.Code == protocol.Code_OK {
			return errors.New("refusal has the code OK")
		}
		return validateRange("length of the refusal's message", len(operation.RefuseRequest.Message), 0, maxNameBytes)
	default:
		return nil
	}
}

func validateAccessKey(key *protocol.AccessKey) error {
	err := cmp.Or(
		validateRange("length of the access key ID", len(key.GetId()), 1, maxNameBytes),
		validateRange("length of the secret", len(key.GetSecret()), 1, maxNameBytes),
		validateRange("length of the access key name", len(key.GetName()), 0, maxNameBytes),
		validateRange("grant count", len(key.GetGrants()), 0, maxGrantCount))
	for _, grant := range key.GetGrants() {
		if err == nil && grant.Bucket != "*" {
			err = protocol.ValidateBucketName(grant.Bucket)
		}
	}
	return err
}

func validateRegistration(registration *protocol.RegisterVolume) error {
	if weight := registration.Weight; weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) {
		return fmt.Errorf("volume weight is %v, expected a finite number that is not negative", weight)
	}
	return cmp.Or(
		validateRange("length of the disk ID", len(registration.DiskId), 1, maxNameBytes),
		validateRange("length of the volume address", len(registration.Address), 1, maxNameBytes),
		validateRange("length of the volume name", len(registration.Name), 0, maxNameBytes),
		validateRange("length of the failure domain", len(registration.FailureDomain), 0, maxNameBytes))
}
