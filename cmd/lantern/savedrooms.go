package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

type roomsSavedCommand struct{}

func (roomsSavedCommand) Run(ctx context.Context, parent *roomsCommand) error {
	var all adminpb.SavedRooms
	for query := (url.Values{}); ; {
		var page adminpb.SavedRooms
		if err := parent.call(ctx, http.MethodGet, admin.PathWith(query, "saved-rooms"), nil, &page); err != nil {
			return err
		}
		all.Rooms = append(all.Rooms, page.GetRooms()...)
		if page.GetNextPage() == "" {
			break
		}
		query.Set("page", page.GetNextPage())
	}
	slices.SortFunc(all.GetRooms(), func(a, b *adminpb.SavedRoom) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return parent.show(&all, func(row func(...any)) {
		row("ROOM", "EXPIRES", "POLICY", "METADATA")
		for _, r := range all.GetRooms() {
			row(r.GetName(), expiryWords(r), policyWords(r.GetPolicy()), r.GetMetadata())
		}
	})
}

type roomsDeleteCommand struct {
	roomArgument `embed:""`
}

func (c *roomsDeleteCommand) Run(ctx context.Context, parent *roomsCommand) error {
	var event signalpb.Event
	if err := parent.call(ctx, http.MethodDelete, c.path(), nil, &event); err != nil {
		return err
	}
	return parent.show(&event, func(row func(...any)) {
		row(fmt.Sprint("position ", event.GetPosition()), "deleted"+when(event.GetEnded() != nil, ", and its meeting ended"))
	})
}

func expiryWords(saved *adminpb.SavedRoom) string {
	if saved.GetExpires() == nil {
		return "90 days after its last use"
	}
	return saved.GetExpires().AsTime().Format(time.RFC3339)
}

// policyWords lists a policy as 'lantern rooms policy' takes it.
func policyWords(policy *signalpb.Policy) string {
	if policy == nil {
		return ""
	}
	return fmt.Sprintf("locked=%v waiting_room=%v max_participants=%d", policy.GetLocked(), policy.GetWaitingRoom(), policy.GetMaxParticipants()) +
		when(policy.GetMessageWebhooks(), " message_webhooks=true") +
		when(policy.GetEmptyTimeout() != 0, fmt.Sprint(" empty_timeout=", policy.GetEmptyTimeout())) +
		when(policy.GetArrivalTimeout() != 0, fmt.Sprint(" arrival_timeout=", policy.GetArrivalTimeout()))
}

// showSaved adds a saved room's settings to its description.
func showSaved(row func(...any), saved *adminpb.SavedRoom) {
	if saved == nil {
		return
	}
	row("Saved until", expiryWords(saved))
	row("Saved metadata", saved.GetMetadata())
	row("Saved policy", policyWords(saved.GetPolicy()))
	if saved.GetExpectedSize() != 0 {
		row("Saved size", saved.GetExpectedSize())
	}
}
