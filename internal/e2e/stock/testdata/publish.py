"""Publishes a test picture and a tone by WHIP, with GStreamer's webrtcbin as it comes.

Usage: publish.py URL TOKEN [VIDEO], where VIDEO is vp8 or vp9 for the test picture, or else a film of H.264 in Matroska.
Debian has no whipsink, which wraps the same element.
"""

import sys
import urllib.request

import gi

for module in ("Gst", "GstSdp", "GstWebRTC"):
    gi.require_version(module, "1.0")
from gi.repository import GLib, Gst, GstSdp, GstWebRTC

url, token, choice = (*sys.argv[1:], "vp8")[:3]
Gst.init(None)
# The payloaders keep their default size of 1,400 bytes.
video = f"""videotestsrc is-live=true ! video/x-raw,width=320,height=180,framerate=30/1
    ! {choice}enc deadline=1 cpu-used=8 target-bitrate=500000 ! rtp{choice}pay ! application/x-rtp,encoding-name={choice.upper()}"""
if choice not in ("vp8", "vp9"):
    video = f"""filesrc location={choice} ! matroskademux ! h264parse
    ! rtph264pay config-interval=-1 ! application/x-rtp,encoding-name=H264"""
pipeline = Gst.parse_launch(f"""
    webrtcbin name=peer bundle-policy=max-bundle
    audiotestsrc is-live=true samplesperbuffer=960 ! audio/x-raw,rate=48000 ! opusenc ! rtpopuspay
      ! application/x-rtp,media=audio,encoding-name=OPUS,payload=111 ! peer.
    {video},media=video,payload=96 ! peer.
""")
peer = pipeline.get_by_name("peer")
# By itself it leaves loopback out, and cannot reach that from another interface.
agent = peer.props.ice_agent
agent.emit("add-local-ip-address", "127.0.0.1")
agent.props.agent.props.upnp = False
for number in range(2):
    transceiver = peer.emit("get-transceiver", number)
    transceiver.props.direction = GstWebRTC.WebRTCRTPTransceiverDirection.SENDONLY
    transceiver.props.do_nack = number == 1


def offered(promise):
    reply = promise.get_reply()
    peer.emit("set-local-description", reply.get_value("offer"), None)


def post():
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/sdp"}
    offer = peer.props.local_description
    with urllib.request.urlopen(urllib.request.Request(url, offer.sdp.as_text().encode(), headers)) as response:
        _, answer = GstSdp.SDPMessage.new_from_text(response.read().decode())
    peer.emit("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, answer), None)


def gathered(*_):
    if peer.props.ice_gathering_state == GstWebRTC.WebRTCICEGatheringState.COMPLETE:
        GLib.idle_add(post)


peer.connect("on-negotiation-needed", lambda _: peer.emit("create-offer", None, Gst.Promise.new_with_change_func(offered)))
peer.connect("notify::ice-gathering-state", gathered)
bus = pipeline.get_bus()
bus.add_signal_watch()
bus.connect("message::error", lambda _, message: sys.exit(str(message.parse_error())))
pipeline.set_state(Gst.State.PLAYING)
GLib.MainLoop().run()
