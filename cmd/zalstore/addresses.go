package main

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// hostPattern matches a DNS name or an IP address, which may have a zone.
var hostPattern = regexp.MustCompile(`^[\w.:%-]+$`)

// parseAddress returns the canonical form of a host:port that a user typed. Nodes compare addresses as strings.
func parseAddress(text string) (string, error) {
	host, portText, err := net.SplitHostPort(strings.ToLower(strings.TrimSpace(text)))
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || !hostPattern.MatchString(host) {
		return "", newUsageError("address %q must have the form host:port, with a port from 1 to 65535", text)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), nil
}

func parseCoordinatorAddresses(texts []string) ([]string, error) {
	var addresses []string
	for _, text := range texts {
		address, err := parseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("coordinator %w", err)
		}
		if slices.Contains(addresses, address) {
			return nil, newUsageError("coordinator address %s is listed twice", address)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// parseCellAddresses groups elements of the form CELL=host:port by cell.
func parseCellAddresses(texts []string) (cells []client.CellConfig, _ error) {
	for _, text := range texts {
		numberText, addressText, _ := strings.Cut(text, "=")
		number, err := strconv.Atoi(strings.TrimSpace(numberText))
		if err != nil || number < 0 || number > protocol.MaxCellNumber {
			return nil, newUsageError("--cell-addresses has %q, expected CELL=host:port with a cell from 0 to %d",
				text, protocol.MaxCellNumber)
		}
		address, err := parseAddress(addressText)
		if err != nil {
			return nil, fmt.Errorf("--cell-addresses: %w", err)
		}
		index := slices.IndexFunc(cells, func(cell client.CellConfig) bool { return cell.Number == number })
		if index < 0 {
			index, cells = len(cells), append(cells, client.CellConfig{Number: number})
		}
		cells[index].Coordinators = append(cells[index].Coordinators, address)
	}
	return cells, nil
}
