package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"gonum.org/v1/plot/plotter"
)

type table struct {
	label, path string
	header      []string
	rows        [][]string
}

// readTable reads the file of argument, which is "[label=]path".
func readTable(argument string) (*table, error) {
	label, path, hasLabel := strings.Cut(argument, "=")
	if !hasLabel {
		label, path = "", argument
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	records, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if len(records) < 2 {
		return nil, fmt.Errorf("%s has no data rows", path)
	}
	return &table{label: label, path: path, header: records[0], rows: records[1:]}, nil
}

// getPoints returns no points if the table lacks yColumn.
func (t *table) getPoints(xColumn, yColumn string) (points plotter.XYs, _ error) {
	xIndex, yIndex := slices.Index(t.header, xColumn), slices.Index(t.header, yColumn)
	if xIndex < 0 {
		return nil, fmt.Errorf("%s has no column %q", t.path, xColumn)
	}
	for index, row := range t.rows {
		if yIndex < 0 || row[yIndex] == "" {
			continue
		}
		x, xErr := strconv.ParseFloat(row[xIndex], 64)
		y, yErr := strconv.ParseFloat(row[yIndex], 64)
		if err := errors.Join(xErr, yErr); err != nil {
			return nil, fmt.Errorf("%s, data row %d: %w", t.path, index+1, err)
		}
		points = append(points, plotter.XY{X: x, Y: y})
	}
	return points, nil
}
