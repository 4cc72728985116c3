// An app's server on livekit-server-sdk. The arguments are the URL, the API key and secret, and the port for webhooks.
// Each line of input is the name of a call, and its arguments in JSON.
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import {
  AccessToken,
  AgentDispatchClient,
  EgressClient,
  RoomConfiguration,
  RoomServiceClient,
  WebhookReceiver,
} from "livekit-server-sdk";

const [url = "", key = "", secret = "", port = ""] = process.argv.slice(2);
const say = (...words: unknown[]) => console.log(`@ ${Date.now()} ${words.join(" ")}`);

const receiver = new WebhookReceiver(key, secret);
let [requests, down] = [0, false];
const server = createServer(async (request, response) => {
  // Like a real endpoint, it fails now and then.
  if (down || ++requests % 4 === 0) return response.writeHead(503).end();
  const event = await receiver.receive(await text(request), request.headers.authorization);
  say("hook", event.event, event.toJsonString());
  return response.end();
}).listen(Number(port), "127.0.0.1");
await once(server, "listening");

const rooms = new RoomServiceClient(url, key, secret);
const egress = new EgressClient(url, key, secret);
const dispatches = new AgentDispatchClient(url, key, secret);
const others = {
  token(room: string, identity: string, agentName?: string) {
    const token = new AccessToken(key, secret, { identity, metadata: `of ${identity}` });
    token.addGrant({ roomJoin: true, room });
    if (agentName) token.roomConfig = new RoomConfiguration({ agents: [{ agentName, metadata: identity }] });
    return token.toJwt();
  },
  setDown: (value: boolean) => (down = value),
  forge: () => new RoomServiceClient(url, key, `not ${secret}`).listRooms(),
};
for await (const line of createInterface(process.stdin)) {
  const [name = "", ...words] = line.split(" ");
  const target = [others, egress, dispatches].find((each) => name in each) ?? rooms;
  try {
    say(
      "answer",
      JSON.stringify(await Reflect.get(target, name).apply(target, JSON.parse(`[${words.join(" ")}]`))),
    );
  } catch (error) {
    say("answer", "failed", Reflect.get(Object(error), "code"), error);
  }
}
process.exit();
