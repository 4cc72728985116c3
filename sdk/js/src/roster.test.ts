import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { Codec, EventSchema, Leave_Reason, RosterSchema, Source } from "./gen/signalpb/room_pb.js";
import { Roster } from "./roster.js";

const snapshot = create(RosterSchema, {
  participants: [{ id: 1, name: "Ada", attributes: { hand: "up", seat: "4" } }, { id: 2 }],
  tracks: [
    { id: 7, participant: 1, source: Source.CAMERA, codec: Codec.VP8 },
    { id: 8, participant: 2, source: Source.CAMERA, codec: 99 as Codec },
  ],
});

function setUp() {
  const roster = new Roster();
  roster.load(snapshot);
  const apply = (kind: MessageInitShape<typeof EventSchema>["kind"]) =>
    roster.apply(create(EventSchema, { kind }));
  return { roster, apply };
}

test("a departure ends the participant's tracks first", () => {
  const { roster, apply } = setUp();
  expect(apply({ case: "left", value: { participant: 1, reason: Leave_Reason.TIMED_OUT } })).toMatchObject([
    ["unpublished", { id: 7, source: "camera" }],
    ["left", { name: "Ada" }, "timed_out"],
    ["roster"],
  ]);
  expect([...roster.participants.keys(), ...roster.tracks.keys()]).toEqual([2]);
});

test("attributes merge, and an empty value deletes", () => {
  const { roster, apply } = setUp();
  apply({ case: "attributes", value: { participant: 1, values: { hand: "", mood: "good" } } });
  expect(roster.participants.get(1)?.attributes).toEqual({ seat: "4", mood: "good" });
});

test("a track of an unknown codec is ignored throughout", () => {
  expect(setUp().apply({ case: "muted", value: { track: 8, muted: true } })).toEqual([]);
});

test("a second snapshot sees everybody out before it sees them in", () => {
  const names = setUp()
    .roster.load(snapshot)
    .map(([name]) => name);
  expect(names).toEqual(["unpublished", "left", "left", "joined", "joined", "published", "roster"]);
});
