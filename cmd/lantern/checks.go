package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// barredPorts are those above 1023 on Firefox's list of unsafe ports.
var barredPorts = []int{1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080}

// checkMediaPort refuses a port to which browsers silently send no media. Chromium
// takes none below 1024 but 80 and 443, and Firefox none of barredPorts.
func checkMediaPort(port uint16) error {
	if port != 0 && port < 1024 && port != 80 && port != 443 || slices.Contains(barredPorts, int(port)) {
		return fmt.Errorf("--media: browsers do not send to port %d", port)
	}
	return nil
}

// checkAddress refuses what nobody could dial. A server would start with it, and never be reached.
func checkAddress(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || number == 0 {
		return fmt.Errorf("%s: %q is not HOST:PORT", flag, address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsAny(host, " \t/@#\uFFFD") {
		return fmt.Errorf("%s: %q names no machine", flag, address)
	}
	return nil
}

// checkListen refuses what no machine could bind, and an empty port, which would be a random one. No host is every address.
func checkListen(flag, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.DefaultResolver.LookupPort(context.Background(), "tcp", port)
	}
	if err != nil || port == "" {
		return fmt.Errorf("%s: %q is not [HOST]:PORT", flag, address)
	}
	return nil
}

func checkOps(address string) error { return checkListen("--ops", cmp.Or(address, ":0")) }

// unreachable reports an address that no client could be told to send media to.
func unreachable(ip netip.Addr) bool {
	return ip.Zone() != "" || !ip.IsGlobalUnicast() && !ip.IsLoopback()
}

// checkPeers refuses a shard whose nodes could never all find each other.
func checkPeers(peers map[string]string) error {
	named := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		if err := checkText("--peers", name); err != nil {
			return err
		}
		address := peers[name]
		if err := checkAddress("--peers", address); err != nil {
			return err
		}
		if other, taken := named[address]; taken {
			return fmt.Errorf("--peers: %s and %s have the same address", other, name)
		}
		named[address] = name
	}
	return nil
}

// turnURL is the grammar of RFC 7065, which browsers hold to.
var turnURL = regexp.MustCompile(`^(turns?):([\w.-]+|\[[[:xdigit:]:.]+\])(?::(\d+))?(?:\?transport=(udp|tcp))?$`)

// checkTurnURL refuses a URL with which a browser makes no connection at all, not even a direct one.
func checkTurnURL(url string) error {
	parts := turnURL.FindStringSubmatch(url)
	if parts == nil {
		return fmt.Errorf("--turn-url: %q must look like turn:HOST:3478 or turns:HOST:443?transport=tcp, with no slashes", url)
	}
	scheme, host, port, transport := parts[1], parts[2], cmp.Or(parts[3], "3478"), parts[4]
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err != nil && host[0] == '[' {
		return fmt.Errorf("--turn-url: %s is not an IPv6 address", host)
	}
	if scheme == "turns" && transport == "udp" {
		return fmt.Errorf("--turn-url: %q: browsers reach a turns: server only over TCP", url)
	}
	return checkAddress("--turn-url", host+":"+port)
}

// checkGiven refuses an empty value, such as an unset variable gives.
func checkGiven(flag, value string) error {
	if value == "" {
		return fmt.Errorf("%s is empty", flag)
	}
	return nil
}

func checkName(name string) error {
	return cmp.Or(checkGiven("--name", name), checkText("--name", name))
}

// checkText refuses a value that is not UTF-8. The flags' parser turns such bytes into U+FFFD, so two names could become one.
func checkText(flag, value string) error {
	if strings.ContainsRune(value, utf8.RuneError) {
		return fmt.Errorf("%s: %q is not UTF-8 text", flag, value)
	}
	return nil
}
