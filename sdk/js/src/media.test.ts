import { create } from "@bufbuild/protobuf";
import { expect, onTestFinished, test, vi } from "vitest";
import { RouteSchema } from "./gen/signalpb/signal_pb.js";
import { Media, type MediaListener } from "./media.js";
import type { Blueprint, Peer } from "./peer.js";
import type { Session } from "./session.js";

test.each([
  ["relay:1", 1],
  ["worker:1", 0],
])(
  "on a route to %s, a new network and a handoff together take %i restarts of its own",
  async (address, restarts) => {
    const session = { reportAtBeat: vi.fn() } as unknown as Session;
    const media = new Media(session, {} as Blueprint, "all", {} as MediaListener);
    onTestFinished(() => media.close());
    const regather = vi.fn();
    media.peer = {
      secured: true,
      route: create(RouteSchema, { addresses: [address], relayAddresses: ["relay:1"] }),
      steering: { regather, astray: async () => false },
      connection: { getStats: async () => undefined },
      close: vi.fn(),
    } as unknown as Peer;
    media.suspectNetwork();
    media.attached(2n, false, true);
    await media.checkReach(true);
    expect(regather).toHaveBeenCalledTimes(restarts);
  },
);
