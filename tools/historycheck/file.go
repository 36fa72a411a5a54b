package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zalvora/zalstore/test/history"
)

func writeHistory(path string, operations []history.Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	encoder := json.NewEncoder(compressor)
	for _, operation := range operations {
		if err = encoder.Encode(operation); err != nil {
			break
		}
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

func readHistory(path string) (operations []history.Operation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	decoder := json.NewDecoder(decompressor)
	for {
		var operation history.Operation
		if err := decoder.Decode(&operation); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, fmt.Errorf("read line %d of %s: %w", len(operations)+1, path, err)
		}
		operations = append(operations, operation)
	}
}
