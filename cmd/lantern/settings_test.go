package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// parseLine parses a command line, which may begin with variables as in a shell.
func parseLine(t *testing.T, line string) (err error) {
	t.Run("", func(t *testing.T) {
		words := strings.Split(line, " ")
		for ; strings.Contains(words[0], "="); words = words[1:] {
			name, value, _ := strings.Cut(words[0], "=")
			t.Setenv(name, value)
		}
		_, err = kong.Must(&commandLine{}).Parse(words)
	})
	return err
}

// wantRefusals takes what each line's error must name, or "" for a good line.
func wantRefusals(t *testing.T, lines map[string]string) {
	for line, want := range lines {
		if err := parseLine(t, line); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

const (
	gatewayLine = "gateway --credentials c --name g --store 127.0.0.1:1 --listen :1"
	workerLine  = "worker --credentials c --name w --store 127.0.0.1:1 --listen :1 --media 127.0.0.1:20000"
	storeLine   = "store --credentials c --name s1 --data d --listen :1 --peer-listen :2 --peers "
)

func TestASettingThatCannotWorkIsRefusedByName(t *testing.T) {
	const turn = gatewayLine + " --turn-secret-file f --turn-url "
	wantRefusals(t, map[string]string{
		turn + "turn:relay.example":                      "",
		turn + "turns:[2001:db8::1]:443?transport=tcp":   "",
		turn + "turn://relay.example:3478":               "--turn-url",
		turn + "turn:relay.example:99999":                "--turn-url",
		turn + "turn:relay.example:3478?transport=tls":   "--turn-url",
		turn + "turns:relay.example:5349?transport=udp":  "--turn-url",
		turn + "turn:ada@relay.example":                  "--turn-url",
		turn + "turn:2001:db8::1":                        "--turn-url",
		turn + "turn:":                                   "--turn-url",
		workerLine + " --media-advertise 224.0.0.1":      "--media-advertise",
		workerLine + " --media-advertise fe80::1":        "--media-advertise",
		workerLine + " --advertise tcp://w1:7100":        "--advertise",
		storeLine + "s1=10.0.0.1:7001":                   "",
		storeLine + "s1=10.0.0.1:7001,s1=10.0.0.2:7001":  "s1 is given twice",
		storeLine + "s1=[::1]:1 --peers s1=[::1]:2":      "s1 is given twice",
		storeLine + "s1=10.0.0.1":                        "--peers",
		storeLine + "s1=10.0.0.1:7001,s2=10.0.0.1:7001":  "same address",
		"LANTERN_MEDIA_ADVERTIZE=::1 " + workerLine:      "LANTERN_MEDIA_ADVERTIZE",
		"lantern_zone=a " + workerLine:                   "lantern_zone",
		"LANTERN_MEDIA_ADVERTISE=::1\r " + workerLine:    "",
		"LANTERN_MEDIA_ADVERTISE=::1 " + gatewayLine:     "",
		"LANTERN_SERVICE_HOST=10.0.0.1 " + gatewayLine:   "",
		"LANTERN_GW_PORT_443_TCP_ADDR=x " + gatewayLine:  "",
		"LANTERN_OF_THE_APP=x status --gateway http://g": "",
	})
}

func TestAnEmptyFlagWidensNothing(t *testing.T) {
	const send, mint = "rooms --gateway http://g --credentials c send r secret", "token --credentials c --grant admin"
	wantRefusals(t, map[string]string{
		send:                                    "",
		send + " --to=":                         "--to",
		send + " --to ":                         "--to",
		"LANTERN_TO= " + send:                   "--to",
		send + " --token=":                      "--token",
		mint:                                    "",
		mint + " --room=":                       "--room",
		"LANTERN_ROOM= " + mint:                 "--room",
		"credentials rotate add dir --only=":    "--only",
		gatewayLine + " --tls-cert= --tls-key=": "--tls-cert",
		gatewayLine + " --config=":              "--config",
		"LANTERN_CONFIG= " + gatewayLine:        "",
		"LANTERN_ZONE= " + workerLine:           "",
	})
}
