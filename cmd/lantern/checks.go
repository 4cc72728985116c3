package main

import (
	"errors"
	"fmt"
	"net"
	"strconv"
)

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
