import { Room } from "@lanternwork/lantern";

const find = (id) => document.getElementById(id);
const say = (text) => (find("status").textContent = text);
const post = (path) => fetch(path, { method: "POST", headers: { Authorization: location.hash.slice(1) } });

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const button = (label, action) => element("button", { onclick: () => action().catch((error) => say(error.message)) }, label);

find("enter").onsubmit = async (event) => {
  event.preventDefault();
  event.target.hidden = true;
  const query = new URLSearchParams(new FormData(event.target));
  const access = async () => (await post(`/token?${query}`)).json();
  // With a function for its token, the SDK can join again by itself after a long sleep.
  const room = new Room({ url: (await access()).url, token: async () => (await access()).token });
  showState(room);
  showPeople(room);
  showVideos(room);
  showControls(room);
  await room.connect().catch((error) => say(error.message));
};

function showState(room) {
  room.on("waitingRoom", () => say("Waiting for the host"));
  room.on("state", say);
  room.on("closed", (error) => say(error?.message ?? "You have left"));
  room.on("error", (error) => console.error(error));
  room.on("audioBlocked", () => addEventListener("click", () => room.startAudio(), { once: true }));
}

function showPeople(room) {
  room.on("guests", (guests) => {
    const row = ({ identity, name }) =>
      element("li", {}, name, button(`Admit ${name}`, () => room.admit(identity)), button(`Deny ${name}`, () => room.deny(identity)));
    find("guests").replaceChildren(...guests.map(row));
  });

  const meters = new Map();
  const row = (person) => {
    const { name, grants } = person;
    meters.set(person, element("meter", { title: name }));
    const item = element("li", {}, `${name}: ${grants.publish ? "on stage" : "audience"}, ${room.quality(person)}`, meters.get(person));
    if (room.grants.moderate && !grants.moderate) {
      item.append(
        button(`${grants.publish ? "Demote" : "Promote"} ${name}`, () => room.setGrants(person, { publish: !grants.publish })),
        button(`${grants.microphone ? "Silence" : "Allow"} ${name}`, () => room.setGrants(person, { microphone: !grants.microphone })),
      );
    }
    return item;
  };
  const draw = () => {
    meters.clear();
    find("people").replaceChildren(...[...room.participants.values()].map(row));
  };
  room.on("roster", draw);
  room.on("quality", draw);
  setInterval(() => meters.forEach((meter, person) => (meter.value = room.level(person))), 100);
}

function showVideos(room) {
  const undo = new Map();
  room.on("published", (track) => {
    if (track.codec === "opus" || track.participant === room.self?.id) return;
    const video = element("video", { title: `${room.participants.get(track.participant).name}'s ${track.source}` });
    find("videos").append(video);
    const detach = room.attach(track, video);
    undo.set(track.id, () => [detach(), video.remove()]);
  });
  room.on("unpublished", (track) => {
    undo.get(track.id)?.();
    undo.delete(track.id);
  });
}

function showControls(room) {
  let microphone;
  const send = (stream, sources) =>
    Promise.all(stream.getTracks().map((track) => room.publish(track, { source: sources[track.kind] })));
  let devices;
  const start = async () => {
    devices = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
    const sent = await send(devices, { audio: "microphone", video: "camera" });
    microphone = sent.find(({ source }) => source === "microphone");
    draw();
  };
  const share = async () => {
    const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    await send(await navigator.mediaDevices.getDisplayMedia({ video: true, audio }), { audio: "screen_audio", video: "screen" });
  };
  const record = async () => {
    // The recorder is hidden, so it is for the app to tell everybody.
    await room.setMetadata("This meeting is being recorded");
    await post("/record");
  };
  const draw = () => {
    const { publish, moderate } = room.grants;
    if (!publish) {
      for (const track of devices?.getTracks() ?? []) track.stop();
      devices = microphone = undefined;
    }
    const offered = [
      publish && !microphone && button("Start camera", start),
      microphone && button(microphone.muted ? "Unmute" : "Mute", () => microphone.setMuted(!microphone.muted)),
      publish && button("Share", share),
      moderate && !room.metadata && button("Record", record),
      moderate && button("End", () => room.end()),
    ];
    find("controls").replaceChildren(room.metadata, ...offered.filter(Boolean));
  };
  room.on("roster", draw);
}
