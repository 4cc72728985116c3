# Relays, pauses and keys in the audit

**The problem.** Testers found a minute of lost speech (bug 1061), and calls that fell silent after rotations of keys (bug 1060), in builds that the audit had passed. It had no relay, no standard client and no rotation.

| Option | Why or why not |
| --- | --- |
| Run the whole crowd with `--relay-only` | It would give up the standbys, and the Go client sends checks and keeps its clock running, which hides these bugs |
| Drive ffmpeg | The audit would need more than Go, and could not date each frame |
| Pion's full WebRTC stack | It is a new dependency, and it keeps sending checks |
| **A small encoder and player on the DTLS, SRTP and STUN libraries that we have** | They are as quiet as the worst real clients |

Each of five plays starts its own broadcast, beside the crowd. One broadcast for the whole run would often end by right, since a restart of most store nodes ends a player's session.

**That it catches bug 1061.** We built the servers with the rule for paused streams switched off. `bin/audit --plays paused-stream` then reported 3.1 s without sound, which is all that it listens for. With the rule, it passed.

**A mistake.** The first player heard nothing, because the DTLS library left a deadline on its socket. The judge rightly failed every play.

**Not covered.** The broadcast has no video, and its packets are not taped. One rotation is too few for bug 1060. Name `rotate-keys` several times in `--plays` for more.
