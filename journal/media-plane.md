# The media plane as a package

## The problem

Owners and loops lived in one package, and posted closures over each other's fields, 56 of them. Only comments said which goroutine owned a field.
`forward.Member` had 28 fields and 66 methods, and the forwarder imported the room's rules for five constants and two functions.

## Options

| Option | Verdict |
| --- | --- |
| A struct for each command, and one switch on the loop | Twenty more types that would each be used once. A method's signature is as typed, and says the same |
| An interface of callbacks for events | The owner would need a closure in each of fifteen, only to get onto its own goroutine |
| **Handles whose methods are commands, and events as values through one mailbox** | Chosen |

`plane.Room` and `plane.Peer` are the owner's, and `partition` and `peer` the loop's. The owner cannot reach the second pair, as they are unexported.
A closure still carries each command, but it is made inside the package, and is given the partition as its argument.

What crosses without a message is a few atomics that the owner would otherwise have to poll by message: when a peer was last heard, whether it has
been reached, and how many layers a partition still forwards.

Three things moved to the other side on the way. The proof of succession is opened by the owner, so the plane needs no key of the cluster's. The two rounds
of an export follow each other on the loops, with no trip to the owner between. A further partition learns its tracks from the handle, and so only those that have committed.

DTLS became `handshake`, behind an interface of one method. The seeded simulation used to reach into a peer to fake a handshake, and now supplies its own.

## The member

It keeps whether the participant can be reached, and 25 methods, most of them a few lines that pass a call on. Its parts are embedded by value, so a member is still one
allocation, which prefetching relies on: `outlet` (numbering and encryption), `slots`, `downlink` (allocation), `pacer`, `reporter`, `rotator`, `prober`,
`uplink` (decryption and replays), `sources` (SSRCs to layers), `acknowledger` and `responder` (RTCP).

Side by side with the commit before, the move and the split together made 88 and 86 thousand packets a CPU-second in meetings of five, 56 and 55 with small packets,
and 128 and 130 in a webinar: no difference that we could measure.

## A second SRTP profile

Stock stacks offer only AES_CM_128_HMAC_SHA1_80. pion/srtp has it, but guesses rollover counts and will encrypt an index twice ([index-scheme.md](index-scheme.md)). So it is
a `cipher.AEAD` of some 70 lines under the same `Stream.Seal`, checked against pion in both directions. The length of the keys names the profile, so the log's format is unchanged.

Such stacks may also send no receiver reports, and a stream may run only 32,767 past the last index that its receiver is known to have. That was 80 s of video.
A member that has sent neither reports nor feedback for 10 s, and still checks consent, is now presumed to have everything. If that is wrong, only its own stream breaks.
