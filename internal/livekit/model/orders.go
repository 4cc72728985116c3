package model

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// OrderTopic is that of a private message in which the app's server changes a client's subscriptions. Her gateway acts on it.
const OrderTopic = prefix + "subscribe"

// OrderIn returns the change of subscriptions that an event has for somebody, or nil.
func OrderIn(event *signalpb.Event, participant uint32) *livekitpb.Subscribe {
	m := event.GetMessage()
	if event.GetActor() != 0 || m.GetTopic() != OrderTopic || m.GetTo() != participant {
		return nil
	}
	order := new(livekitpb.Subscribe)
	if proto.Unmarshal(m.GetData(), order) != nil {
		return nil
	}
	return order
}
