package main

import (
	"context"
	"log"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"
)

// person speaks version 2 of Galene's protocol, in which each stream has a peer connection of its own.
type person struct {
	id      string
	camera  *camera
	counts  *tally
	socket  *websocket.Conn
	streams map[string]*webrtc.PeerConnection
}

type fields = map[string]any

func (p *person) send(message fields) { check(wsjson.Write(context.Background(), p.socket, message)) }

func (p *person) attend(url, group string) {
	socket, _, err := websocket.Dial(context.Background(), url, nil)
	check(err)
	p.socket, p.streams = socket, map[string]*webrtc.PeerConnection{}
	p.send(fields{"type": "handshake", "version": []string{"2"}, "id": p.id})
	p.send(fields{"type": "join", "kind": "join", "group": group, "username": p.id, "password": ""})
	for {
		var m struct {
			Type, Kind, ID, SDP string
			Value               any
			Candidate           webrtc.ICECandidateInit
		}
		check(wsjson.Read(context.Background(), socket, &m))
		switch {
		case m.Type == "ping":
			p.send(fields{"type": "pong"})
		case m.Kind == "fail":
			log.Fatal(m.Value)
		case m.Type == "joined" && m.Kind == "join":
			p.send(fields{"type": "request", "request": fields{"": []string{"video"}}})
			if p.camera != nil {
				p.publish()
			}
		case m.Type == "offer":
			pc := p.stream(m.ID)
			check(pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: m.SDP}))
			p.send(fields{"type": "answer", "id": m.ID, "sdp": describe(pc, must(pc.CreateAnswer(nil)))})
		case m.Type == "answer":
			check(p.stream(m.ID).SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: m.SDP}))
		case m.Type == "ice":
			// One that overtakes its description is refused, and is then learnt from the server's checks.
			_ = p.stream(m.ID).AddICECandidate(m.Candidate)
		}
	}
}

func (p *person) publish() {
	pc := p.stream(p.id)
	track := must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}, "video", p.id))
	sender := must(pc.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})).Sender()
	p.send(fields{"type": "offer", "id": p.id, "label": "camera", "sdp": describe(pc, must(pc.CreateOffer(nil)))})
	go p.camera.listen(sender)
	go p.camera.film(track)
}

// stream returns a stream's peer connection, which uses no STUN or TURN server.
func (p *person) stream(id string) *webrtc.PeerConnection {
	if p.streams[id] == nil {
		var settings webrtc.SettingEngine
		settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
		settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
		p.streams[id] = must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
		p.streams[id].OnTrack(p.counts.watch)
	}
	return p.streams[id]
}

// describe sets a local description, and returns it with all its candidates.
func describe(pc *webrtc.PeerConnection, d webrtc.SessionDescription) string {
	gathered := webrtc.GatheringCompletePromise(pc)
	check(pc.SetLocalDescription(d))
	<-gathered
	return pc.LocalDescription().SDP
}
