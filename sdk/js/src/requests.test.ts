import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { Error_Code, EventSchema } from "./gen/signalpb/room_pb.js";
import { RefusalSchema } from "./gen/signalpb/signal_pb.js";
import { Requests } from "./requests.js";

function setUp() {
  const sent: string[] = [];
  const requests = new Requests((r) => sent.push(`${r.counter}@${r.attachment}${r.retry ? " retry" : ""}`));
  const add = () =>
    requests.add({ case: "end", value: {} }).decided.then(
      () => "done",
      ({ code }) => code,
    );
  const refuse = (counter: bigint) =>
    requests.refused(create(RefusalSchema, { counter, error: { code: Error_Code.LIMIT } }));
  return { sent, requests, add, refuse };
}

test("each attachment sends the undecided requests again, in order", () => {
  const { sent, requests, add } = setUp();
  requests.attached(1);
  add();
  add();
  requests.decided(create(EventSchema, { counter: 1n }));
  requests.detached();
  add();
  requests.attached(2);
  expect(sent).toEqual(["1@1", "2@1", "2@2 retry", "3@2"]);
});

test("a refusal decides only a request that was sent once", async () => {
  const { requests, add, refuse } = setUp();
  requests.attached(1);
  const twice = add();
  requests.attached(2);
  const once = add();
  refuse(1n);
  refuse(2n);
  requests.decided(create(EventSchema, { counter: 1n }));
  expect([await twice, await once]).toEqual(["done", "limit"]);
});

test("a decision refuses every lower counter", async () => {
  const { requests, add } = setUp();
  const outcomes = [add(), add(), add()];
  const kind = { case: "rejected", value: { code: Error_Code.FORBIDDEN } } as const;
  requests.decided(create(EventSchema, { counter: 2n, kind }));
  requests.decided(create(EventSchema, { counter: 3n }));
  expect(await Promise.all(outcomes)).toEqual(["unavailable", "forbidden", "done"]);
});

test("a change that cannot be sent is refused, and harms no other", async () => {
  const { sent, requests, add } = setUp();
  const large = requests.add({ case: "message", value: { data: new Uint8Array(70_000) } });
  const malformed = requests.add({ case: "message", value: { to: -1 } });
  add();
  requests.attached(1);
  await expect(large.decided).rejects.toMatchObject({ code: "limit" });
  await expect(malformed.decided).rejects.toMatchObject({ code: "invalid" });
  expect(sent).toEqual(["1@1"]);
});
