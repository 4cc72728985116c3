package main

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
)

// barredPorts are those above 1023 on Firefox's list of unsafe ports.
var barredPorts = []int{1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080}

// checkMediaPorts refuses ports to which browsers silently send no media. Chromium
// takes none below 1024 but 80 and 443, and Firefox none of barredPorts.
func checkMediaPorts(first uint16, loops int) error {
	for port := int(first); first != 0 && port < int(first)+loops; port++ {
		if port < 1024 && port != 80 && port != 443 || slices.Contains(barredPorts, port) {
			return fmt.Errorf("--media: %d loops from port %d would use port %d, to which browsers do not send", loops, first, port)
		}
	}
	return nil
}

// checkAddress refuses what nobody could dial. A server would start with it, and never be reached.
func checkAddress(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || number == 0 {
		return fmt.Errorf("%s: %q is not HOST:PORT", flag, address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s: %q names no machine", flag, address)
	}
	return nil
}

// checkName refuses an empty name, such as an unset variable gives. The store
// knows a gateway by its name, and operators a worker.
func checkName(name string) error {
	if name == "" {
		return errors.New("--name is empty")
	}
	return nil
}
