package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

type roomsSummaryCommand struct {
	roomArgument `embed:""`
	Identity     string `arg:"" help:"The participant's identity."`
}

func (c *roomsSummaryCommand) Run(ctx context.Context, parent *roomsCommand) error {
	var person adminpb.Person
	if err := parent.call(ctx, http.MethodGet, c.path("participants", c.Identity), nil, &person); err != nil {
		return err
	}
	s := person.GetSummary()
	if s == nil {
		return errors.New("the room's worker gave no summary: it may be moving the room, or be of an older version")
	}
	return parent.show(s, func(row func(...any)) { showSummary(row, s) })
}

func showSummary(row func(...any), s *signalpb.Summary) {
	known := func(is bool, format string, args ...any) string {
		return cmp.Or(when(is, fmt.Sprintf(format, args...)), "unknown")
	}
	traffic := func(t *signalpb.Traffic) string {
		return known(t != nil, "%.1f%% of %d packets", 100*t.GetLoss(), t.GetPackets())
	}
	row("Identity", s.GetIdentity())
	row("Stay", fmt.Sprint(s.GetSeconds(), " s")+when(s.GetUnmeasuredSeconds() > 0, fmt.Sprintf(", of which %d s are not measured", s.GetUnmeasuredSeconds())))
	if s.GetDevice() != "" {
		row("Device", fmt.Sprintf("%q", s.GetDevice()))
	}
	row("Path", known(len(s.GetPaths()) > 0, "%s", strings.Join(s.GetPaths(), ", "))+when(s.GetRelayed(), ", through a relay"))
	row("Reconnects", s.GetReconnects())
	row("Lost up", traffic(s.GetUplink()))
	row("Lost down", traffic(s.GetDownlink()))
	used := s.GetUsage()
	row("Bytes", known(used != nil, "%d up, %d down", used.GetUplinkBytes(), used.GetDownlinkBytes())+when(used.GetEstimatedBytes() > 0, fmt.Sprintf(", of which %d are estimated", used.GetEstimatedBytes())))
	row("Round trip", known(s.RoundTripMs != nil, "%d ms, at worst %d ms", s.GetRoundTripMs(), s.GetLongestRoundTripMs()))
	row("Quality", fmt.Sprintf("fair for %d s, poor for %d s, away for %d s", s.GetFairSeconds(), s.GetPoorSeconds(), s.GetAwaySeconds()))
	row("Handoffs", fmt.Sprintf("%d by drain, %d by crash", s.GetDrains(), s.GetCrashes())+when(s.LongestHandoffGapMs != nil, fmt.Sprintf(", longest gap %d ms", s.GetLongestHandoffGapMs())))
	if len(s.GetFreezes().GetByCause()) == 0 {
		row("Freezes", known(s.GetFreezes() != nil, "none"))
		return
	}
	for _, total := range s.GetFreezes().GetByCause() {
		row("Freezes", fmt.Sprintf("%s: %d, for %d ms in all", total.GetCause(), total.GetCount(), total.GetTotalMs()))
	}
	row()
	row("FROZEN AT", "FOR", "CAUSE", "SENDER")
	for _, f := range s.GetFreezes().GetLongest() {
		row(f.GetBegan().AsTime().Format(time.RFC3339), fmt.Sprint(f.GetLengthMs(), " ms"), f.GetCause(), f.GetSender())
	}
}
